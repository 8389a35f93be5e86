// Real nodes on loopback, for one test. LOOM_BINS names the folder of the programs, and EMBERFALL another Emberfall.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { request } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import { patiently } from "./browser";

export const range = (count: number) => Array.from({ length: count }, (_, index) => index);

function pathOf(program: string) {
  const folder = process.env.LOOM_BINS ?? join(process.env.CARGO_TARGET_DIR ?? "../target", "debug");
  return (program === "emberfall" && process.env.EMBERFALL) || join(folder, program);
}

/** Runs a program until the test ends. */
export function start(program: string, args: string[], env = {}, ending: NodeJS.Signals = "SIGKILL") {
  const child = spawn(pathOf(program), args, { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...env } });
  const exited = once(child, "exit");
  onTestFinished(async () => {
    child.kill(ending);
    await exited;
  });
  return child;
}

const taken = new Set<number>();

/** Its port is below those that the kernel hands out, so no connection takes it while its node is down. */
async function freeAddress(): Promise<string> {
  const port = randomInt(2_000, 7_000);
  if (taken.has(port) || BLOCKED_BY_BROWSERS.includes(port)) return freeAddress();
  taken.add(port);
  const server = createServer().listen(port, "127.0.0.1");
  const isFree = await once(server, "listening").catch(() => false);
  if (!isFree) return freeAddress();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

const BLOCKED_BY_BROWSERS = [2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669, 6679, 6697];

interface Options {
  nodes?: number;
  program?: string;
  flags?: string[];
  env?: Record<string, string>;
  secure?: boolean;
}

export type Cluster = Awaited<ReturnType<typeof unfounded>>;

/** Nodes are numbered from 1, as in their names. */
export async function unfounded({ nodes = 1, program = "emberfall", flags = [], env, secure }: Options = {}) {
  const folder = mkdtempSync(join(tmpdir(), "loom-dashboard-"));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const withKeys = (...args: string[]) =>
    execFileSync(pathOf(program), [...args, "--keys", folder], { encoding: "utf8" }).trim();
  if (secure) withKeys("keys");
  const token = (role: string) => withKeys("token", "--subject", "ada", "--role", role);
  const extraHTTPHeaders = secure ? { authorization: `Bearer ${token("operator")}` } : undefined;
  const client = await request.newContext({ ignoreHTTPSErrors: true, extraHTTPHeaders });
  onTestFinished(() => client.dispose());

  const addresses = await Promise.all(range(nodes).map(freeAddress));
  const peers = await Promise.all(range(nodes).map(freeAddress));
  const processes: ChildProcess[] = [];
  const url = (node = 1) => `${secure ? "https" : "http"}://${addresses[node - 1]}/`;
  /** The answer's body, or undefined if none came. */
  const ask = (endpoint: string, data?: object, node = 1) =>
    client
      .fetch(`${url(node)}v1/${endpoint}`, { method: data ? "POST" : "GET", data })
      .then((response) => response.json())
      .catch(() => undefined);
  const run = (node: number) => {
    const name = `n${node}`;
    const args = ["node", "--name", name, "--machine", name, "--cores", "1", "--log", "error"];
    args.push("--data", join(folder, name), "--listen", addresses[node - 1]!, "--peer-listen", peers[node - 1]!);
    args.push("--seeds", peers.join(), ...(secure ? ["--keys", folder] : ["--insecure", "--allow-faults"]));
    processes[node] = start(program, [...args, "--no-balancing", ...flags], { LOOM_WITNESS_DIR: folder, ...env });
  };
  range(nodes).forEach((index) => run(index + 1));
  await expect.poll(async () => (await ask("status"))?.nodes?.length, patiently).toBe(nodes);

  const event = (to: string, event: string, args: object) => ({
    client: randomUUID(),
    seq: 1,
    at: Date.now(),
    to,
    event,
    args,
  });
  return {
    url,
    ask,
    token,
    restart: run,
    signal: (node: number, signal: NodeJS.Signals) => processes[node]!.kill(signal),
    async kill(node: number) {
      processes[node]!.kill("SIGKILL");
      await once(processes[node]!, "exit");
    },
    async found() {
      const tolerate = (nodes - 1) >> 1;
      const tolerates = async () => {
        const status = await ask("status");
        if (!status?.founded) await ask("init", { tolerate });
        return status?.ready && status.tolerates;
      };
      await expect.poll(tolerates, patiently).toBe(tolerate);
      if (!secure) return;
      writeFileSync(join(folder, "draft"), (await ask("status")).cluster);
      renameSync(join(folder, "draft"), join(folder, "cluster.id"));
      for (const index of range(nodes))
        await expect
          .poll(async () => (await ask("status", undefined, index + 1))?.operators_only, patiently)
          .toBe(false);
    },
    /** Sends an event once, and gives the reply. */
    send: (to: string, name: string, args = {}) => ask("call", event(to, name, args)),
    /** Sends an event until it has succeeded, and gives its result. */
    async call(to: string, name: string, args = {}) {
      const body = event(to, name, args);
      let reply: any;
      await expect.poll(async () => (reply = await ask("call", body)) ?? {}, patiently).toHaveProperty("ok");
      return reply.ok;
    },
    async move(context: string, node: number) {
      await expect.poll(() => ask("move", { context, node: `n${node}` }), patiently).toHaveProperty("pause_ms");
    },
  };
}

export async function founded(options?: Options) {
  const cluster = await unfounded(options);
  await cluster.found();
  return cluster;
}

export const ROOM = "/region:1/room:1";

/** Emberfall with two rooms, and Ada in the first. */
export async function emberfall(options?: Options) {
  const cluster = await founded(options);
  await cluster.call("/", "open_region", { region: "1", treasury: 0 });
  for (const room of ["1", "2"]) await cluster.call("/region:1", "open_room", { room });
  await cluster.call(ROOM, "spawn", { player: "ada", gold: 5, items: {} });
  return cluster;
}

/** Does something again and again, until the test ends. */
export function keepDoing(work: () => Promise<unknown>) {
  let hasEnded = false;
  onTestFinished(() => void (hasEnded = true));
  void (async () => {
    while (!hasEnded) await Promise.all([work(), sleep(20)]);
  })();
}

export const keepTalking = (cluster: Cluster) =>
  keepDoing(() => cluster.send(ROOM, "say", { player: "ada", text: "hi" }));
