// The tavern and the feed of the example `realm`, on real nodes that fail.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, closeSync, mkdtempSync, openSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { tune } from "../../../examples/realm/client/play.js";
import type { Realm } from "../../../examples/realm/client/realm.js";
import { Client } from "../dist/node.js";
import { build, startCluster } from "./cluster.js";

/** Long enough to build the nodes first. */
const SLOW = { timeout: 1_800_000 };
const PATIENT = { timeout: 60_000, interval: 200 };
const [MARKET, TAVERN] = ["/market:main", "/tavern:main"] as const;
const EXAMPLE = "../../examples/realm/client";

async function startRealm() {
  const { nodes, stop } = await startCluster("realm");
  onTestFinished(async () => void (await stop()), 60_000);
  const addresses = nodes.map((node) => node.address);
  const connect = async (player?: string) => {
    const client = await Client.connect<Realm>({ addresses, token: player && `player:${player}`, tls: false });
    onTestFinished(() => client.close());
    return client;
  };
  const loom = (...words: string[]) => `${execFileSync(build("loom"), [...words, "--address", addresses.join()])}`;
  const signalHost = (context: string, signal: string) => {
    const host = JSON.parse(loom("where", context, "--json"));
    const { pid } = nodes.find((node) => node.address === host.address)!;
    process.kill(pid, signal);
    return pid;
  };
  /** Only what goes to a file is acknowledged. */
  const consume = (feed: string, consumer: string) => {
    const folder = mkdtempSync(join(tmpdir(), "loom-feed-"));
    onTestFinished(() => rmSync(folder, { recursive: true }));
    const output = openSync(join(folder, feed), "a");
    const words = ["feed", feed, "--consumer", consumer, "--address", addresses.join()];
    execFileSync(build("loom"), words, { stdio: ["ignore", output, "inherit"] });
    closeSync(output);
    return readFileSync(join(folder, feed), "utf8");
  };
  return { addresses, connect, consume, loom, signalHost };
}

function launch(program: string, words: string[], options = {}): ChildProcess {
  const child = spawn(program, words, { stdio: "ignore", ...options });
  onTestFinished(() => void child.kill("SIGKILL"));
  return child;
}

test("a visit outlasts its nodes, and ends when its client is replaced, closed or frozen", SLOW, async () => {
  const { addresses, connect, signalHost } = await startRealm();
  const [operator, ada, bob] = await Promise.all([connect(), connect("ada"), connect("bob")]);
  await ada.session().call("/", "sign_up", {});
  const tavern = await operator.mirror(TAVERN);
  const guests = () => expect.poll(() => Object.keys(tavern.view.tables).sort().join(), PATIENT);
  const attend = (name: string) =>
    launch(build("loom"), ["attend", TAVERN, '{"table": 3}', "--as", name, "--address", addresses.join()]);
  const [phone, cyd, dee] = [await ada.attend(TAVERN, { table: 1 }), attend("cyd"), attend("dee")];
  const closing = await bob.attend(TAVERN, { table: 2 });
  await guests().toBe("ada,bob,cyd,dee");

  const news = await ada.subscribe(TAVERN);
  signalHost(TAVERN, "SIGKILL");
  await bob.session().call(TAVERN, "say", { text: "secret" });
  const paused = signalHost(TAVERN, "SIGSTOP");
  // This is longer than a lease and the tavern's grace together.
  await sleep(10_000);
  process.kill(paused, "SIGCONT");
  await ada.session().call(TAVERN, "say", { text: "hello" });
  expect((await news.next()).value).toMatchObject({ n: news.first + 1, data: { said: { text: "hello" } } });

  await ada.attend(TAVERN, { table: 1 });
  bob.close();
  cyd.kill("SIGSTOP");
  dee.kill("SIGINT");
  expect(await Promise.all([phone.ended, closing.ended, once(dee, "exit")])).toEqual(["replaced", "closed", [0, null]]);
  await guests().toBe("ada");
  cyd.kill("SIGCONT");
  expect(await once(cyd, "exit")).toEqual([1, null]);
  // @ts-expect-error A market can't be attended.
  await expect(ada.attend(MARKET, { table: 1 })).rejects.toMatchObject({ code: "unknown_event" });
});

/** Debian's PostgreSQL in a folder of its own. It refuses to run as root. */
async function startDatabase() {
  const programs = join("/usr/lib/postgresql", readdirSync("/usr/lib/postgresql")[0]!, "bin");
  // Another user may not be able to enter `TMPDIR`.
  const folder = mkdtempSync("/tmp/warehouse-");
  chmodSync(folder, 0o777);
  // At an address of this process's own, nobody takes its port before it starts, or while it is down.
  const host = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  const env = { ...process.env, PGDATA: join(folder, "data"), PGHOST: host, PGPORT: "15432", PGUSER: "postgres" };
  const options = { env, cwd: folder, uid: process.getuid!() || 65534 };
  const run = (program: string, ...words: string[]) => `${execFileSync(join(programs, program), words, options)}`;
  const listening = `-k ${folder} -h ${host}`;
  const control = (verb: string) => run("pg_ctl", verb, "--mode=immediate", "--log=log", "--options", listening);
  run("initdb", "--username=postgres", "--auth=trust", "--no-sync");
  control("start");
  onTestFinished(() => {
    control("stop");
    rmSync(folder, { recursive: true });
  });
  return { env, crash: () => control("restart"), ask: (sql: string) => run("psql", "-Atc", sql).trim() };
}

test("the warehouse gets each trade once, though it, its database and two nodes are killed", SLOW, async () => {
  const [realm, database] = await Promise.all([startRealm(), startDatabase()]);
  const { addresses, connect, consume, loom, signalHost } = realm;
  execFileSync("node_modules/.bin/tsc", ["--project", EXAMPLE]);
  const startExporter = () => launch("node", [`${EXAMPLE}/dist/warehouse.js`, addresses.join()], { env: database.env });
  await tune(await connect());

  const stamps: string[] = [];
  const end = new AbortController();
  const traders = ["ada", "bob", "cyd", "dee"].map(async (name) => {
    const session = (await connect(name)).session();
    await session.call("/", "sign_up", {});
    while (!end.signal.aborted) {
      await session.call(`hero:${name}` as const, "hunt", { monster: "wolf" });
      const { value: offer } = await session.call("/", "sell", { market: MARKET, item: "pelt", price: 0 });
      stamps.push((await session.call("/", "buy", { market: MARKET, offer })).stamp);
    }
  });
  const faults = [
    () => signalHost("/loom.feed:trades", "SIGKILL"),
    database.crash,
    () => signalHost(MARKET, "SIGKILL"),
  ];
  for (const fault of faults) {
    const exporter = startExporter();
    await sleep(1500);
    fault();
    await sleep(1000);
    exporter.kill("SIGKILL");
  }
  end.abort();
  await Promise.all(traders);
  startExporter();

  stamps.sort();
  expect(stamps.length).toBeGreaterThan(20);
  const stored = () => database.ask('select stamp from trades order by stamp collate "C"').split("\n");
  await expect.poll(stored, PATIENT).toEqual(stamps);
  const printed = consume("trades", "audit").trim().split("\n");
  expect(printed.map((line) => JSON.parse(line).stamp).sort()).toEqual(stamps);
  expect(consume("trades", "audit")).toBe("");
  expect(JSON.parse(loom("call", "hero:ada", "hunt", '{"monster": "wolf"}', "--json")).ok).toBeGreaterThan(0);
});
