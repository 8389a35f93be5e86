// Five real Emberfall nodes, by way of `emberfall dev`.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";

export interface Cluster {
  nodes: { address: string; pid: number }[];
  stop(): Promise<unknown>;
}

/** `EMBERFALL` may name the binary; otherwise it is built. */
export async function startCluster(): Promise<Cluster> {
  const dev = spawn(process.env.EMBERFALL ?? build(), ["dev", "--port", "0"], { stdio: ["ignore", "pipe", "inherit"] });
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

function build(): string {
  const command = ["build", "--quiet", "--bin", "emberfall", "--message-format", "json"];
  const lines = execFileSync("cargo", command, { encoding: "utf8", maxBuffer: 1 << 26 })
    .trim()
    .split("\n");
  return lines.map((line) => JSON.parse(line).executable).find(Boolean);
}
