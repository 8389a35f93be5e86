// The built package against real nodes, in Debian's Chromium and in Node, while the node in use fails.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { chromium } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { Client } from "../src/node.js";
import { type Cluster, build, startCluster } from "./cluster.js";
import { type Played, play } from "./play.js";

/** Long enough to build the nodes first. */
const SLOW = { timeout: 1_800_000 };

async function cluster(): Promise<Cluster> {
  const cluster = await startCluster();
  onTestFinished(async () => void (await cluster.stop()), 60_000);
  return cluster;
}

/** The client follows `via`, so by now it is talking to the room's host. */
async function hostOf({ nodes }: Cluster, room: string): Promise<number> {
  const { address } = await (await fetch(`http://${nodes[0]!.address}/v1/where?context=${room}`)).json();
  return nodes.find((node) => node.address === address)!.pid;
}

function expectEachOnceAndInOrder({ steps, stamps, heard }: Played): void {
  expect(steps).toEqual(Array.from({ length: 400 }, (_, index) => index + 1));
  const said = (stamp: string, index: number) => ({ n: index + 1, stamp, data: { said: { text: `${index + 1}` } } });
  expect(heard).toMatchObject(stamps.map(said));
}

/** Serves this package's files, and an empty page for anything else. */
async function servePackage(): Promise<string> {
  const server = createServer(async ({ url }, response) => {
    const script = /^\/(dist|test)\/[\w-]+\.js$/.test(url!) && (await readFile(`.${url}`));
    response.setHeader("content-type", script ? "text/javascript" : "text/html").end(script || "<!doctype html>");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}

test.each(["SIGKILL", "SIGSTOP"])("in Chromium, play goes on when its node gets %s", SLOW, async (signal) => {
  const running = await cluster();
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"]).toString().trim() });
  onTestFinished(() => browser.close(), 60_000);
  const page = await browser.newPage();
  await page.exposeFunction("halfway", async (room: string) => {
    const pid = await hostOf(running, room);
    process.kill(pid, signal);
    if (signal === "SIGSTOP") onTestFinished(() => void process.kill(pid, "SIGCONT"));
  });
  await page.goto(await servePackage());
  const played = await page.evaluate<Played>(`(async () => {
    const [{ Client }, { play }] = await Promise.all([import("/dist/index.js"), import("/test/play.js")]);
    return play(Client, ${JSON.stringify(running.nodes.map((node) => node.address))}, "browser", halfway);
  })()`);
  expectEachOnceAndInOrder(played);
});

test("in Node, play goes on when its node is killed", SLOW, async () => {
  const running = await cluster();
  const kill = async (room: string) => process.kill(await hostOf(running, room), "SIGKILL");
  expectEachOnceAndInOrder(
    await play(
      Client,
      running.nodes.map((node) => node.address),
      "node",
      kill,
    ),
  );
});

test("a mirror of a room stays exact when its node is killed", SLOW, async () => {
  const running = await cluster();
  const client = await Client.connect({ addresses: running.nodes.map((node) => node.address) });
  onTestFinished(() => client.close());
  const [session, path] = [client.session(), "/region:1/room:1"];
  await session.call("/", "open_region", { region: "1", treasury: 0 });
  await session.call("/region:1", "open_room", { room: "1" });
  const room = await client.mirror(path);
  const steps: unknown[] = [];
  room.onChange(["players", "*", "position"], (now) => steps.push((now as number[])[2]));
  await room.reflect(session.call(path, "spawn", { player: "__proto__", gold: 7, items: { axe: 1 } }));
  for (let x = 1; x <= 10; x++) {
    if (x === 5) process.kill(await hostOf(running, path), "SIGKILL");
    await room.reflect(session.call(`${path}/player:__proto__`, "walk", { x, y: 0 }));
  }
  expect(steps).toEqual([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
  const players = '{"__proto__":{"gold":7,"items":{"axe":1},"position":[10,0,10]}}';
  expect(JSON.stringify(room.view)).toBe(`{"ledger":{},"players":${players},"tax":5,"till":0}`);
});

test("the types generated from a running node accept right calls and refuse wrong ones", SLOW, async () => {
  const flags = ["--address", (await cluster()).nodes[0]!.address, "--name", "Emberfall"];
  execFileSync(build("loom"), ["generate", "typescript", ...flags, "--out", "test/typed/emberfall.ts"]);
  execFileSync("npx", ["tsc", "-p", "test/typed"], { stdio: "inherit" });
});
