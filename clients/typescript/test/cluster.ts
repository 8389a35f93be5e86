// Five real nodes of one of the workspace's applications, by way of its `dev` subcommand.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";

export interface Cluster {
  nodes: { address: string; pid: number }[];
  stop(): Promise<unknown>;
}

/** `EMBERFALL` may name that application's binary; otherwise it is built. */
export async function startCluster(application = "emberfall"): Promise<Cluster> {
  const binary = (application === "emberfall" && process.env.EMBERFALL) || build(application);
  const dev = spawn(binary, ["dev", "--port", "0"], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(dev, "exit");
  const nodes: Cluster["nodes"] = [];
  await new Promise((ready, fail) => {
    void exited.then(() => fail(new Error("the cluster did not start")), fail);
    createInterface(dev.stdout).on("line", (line) => {
      const [, address, pid] = /(\S+:\d+) +pid (\d+)/.exec(line) ?? [];
      if (address) nodes.push({ address, pid: Number(pid) });
      if (line.includes("is ready")) ready(undefined);
    });
  });
  return { nodes, stop: () => (dev.kill("SIGINT"), exited) };
}

/** `LOOM_BINS` may name a folder in which it has been built already. */
export function build(application: string): string {
  if (process.env.LOOM_BINS) return join(process.env.LOOM_BINS, application);
  const command = ["build", "--quiet", "--workspace", "--bin", application, "--message-format", "json"];
  const lines = execFileSync("cargo", command, { encoding: "utf8", maxBuffer: 1 << 26 })
    .trim()
    .split("\n");
  return lines.map((line) => JSON.parse(line).executable).find(Boolean);
}
