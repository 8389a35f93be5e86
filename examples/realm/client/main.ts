// Has three new players play against `cargo run -p realm -- dev`, or against the address that is given.

import { Client } from "loom-client";
import { type Tale, play } from "./play.js";
import type { Realm } from "./realm.js";

async function playAs(name: string): Promise<Tale> {
  const addresses = [process.argv[2] ?? "127.0.0.1:7700"];
  const client = await Client.connect<Realm>({ addresses, token: `player:${name}`, tls: false });
  return play(client, name, (round) => round < 50).finally(() => client.close());
}

console.table(await Promise.all(["ada", "bob", "cyd"].map((name) => playAs(`${name}-${process.pid}`))));
