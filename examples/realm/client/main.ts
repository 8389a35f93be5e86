// Has three new players play against `cargo run -p realm -- dev`, or against the address that is given.

import { Client } from "loom-client";
import { type Tale, play, tune } from "./play.js";
import type { Realm } from "./realm.js";

const addresses = [process.argv[2] ?? "127.0.0.1:7700"];

async function playAs(name: string): Promise<Tale> {
  const client = await Client.connect<Realm>({ addresses, token: `player:${name}`, tls: false });
  return play(client, name, (round) => round < 50).finally(() => client.close());
}

const operator = await Client.connect<Realm>({ addresses });
await tune(operator).finally(() => operator.close());
console.table(await Promise.all(["ada", "bob", "cyd"].map((name) => playAs(`${name}-${process.pid}`))));
