// The client in other applications than Emberfall: finding by name, and the auction house's page in Chromium.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { chromium } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { Client } from "../src/node.js";
import { startCluster } from "./cluster.js";

/** Long enough to build the nodes first. */
const SLOW = { timeout: 1_800_000 };
const PATIENT = { timeout: 60_000 };

async function nodesOf(application: string) {
  const cluster = await startCluster(application);
  onTestFinished(async () => void (await cluster.stop()), 60_000);
  return cluster.nodes;
}

/** Serves the example's page and the built client, from where they are in the checkout. */
async function serveAuction(): Promise<string> {
  const server = createServer(async ({ url }, response) => {
    const [file, type] = /^\/[\w/-]+\.(js|html)/.exec(url!) ?? [];
    if (!file) return response.writeHead(404).end();
    response.setHeader("content-type", type === "js" ? "text/javascript" : "text/html");
    response.end(await readFile(`../..${file}`));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/examples/auction/web/index.html`;
}

test("a context is found by name after it changes owner, and not after it is deleted", SLOW, async () => {
  const client = await Client.connect({ addresses: (await nodesOf("test-app")).map((node) => node.address) });
  onTestFinished(() => client.close());
  const session = client.session();
  for (const dock of ["a", "b"]) await session.call("/", "open", { dock });
  await session.call("/dock:a", "launch", { ship: "gull" });
  await expect.poll(() => session.find("ship", "gull"), PATIENT).toBe("/dock:a/ship:gull");

  await session.call("/", "sail", { ship: "gull", from: "/dock:a", to: "/dock:b" });
  expect(await session.find("ship", "gull")).toBe("/dock:b/ship:gull");
  await session.call("/dock:b", "scrap", { ship: "gull" });
  expect(await session.find("ship", "gull")).toBeUndefined();
});

test("an auction in two browser windows ends rightly, though the lot's node is killed", SLOW, async () => {
  const [nodes, address] = [await nodesOf("auction"), await serveAuction()];
  const browser = await chromium.launch({ executablePath: execFileSync("which", ["chromium"]).toString().trim() });
  onTestFinished(() => browser.close(), 60_000);
  const visit = async (name: string) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(PATIENT.timeout);
    await page.goto(`${address}?name=${name}&nodes=${nodes.map((node) => node.address)}`);
    await page.getByText(`${name} has 1000 coins`).waitFor();
    return page;
  };
  const [ada, bob] = [await visit("ada"), await visit("bob")];

  await ada.getByLabel("Title").fill("a brass lamp");
  await ada.locator("[name=seconds]").fill("15");
  await ada.getByRole("button", { name: "Sell" }).click();
  await ada.getByRole("button", { name: "Bid 10" }).click();
  await bob.getByRole("button", { name: "Bid 20" }).click();
  await ada.getByText("You were outbid for a brass lamp.").waitFor();

  const host = await (await fetch(`http://${nodes[0]!.address}/v1/where?context=/lot:1`)).json();
  process.kill(nodes.find((node) => node.address === host.address)!.pid, "SIGKILL");
  await bob.getByText("You won a brass lamp!").waitFor();
  await bob.getByText("bob has 980 coins").waitFor();
  await ada.getByText("ada has 1020 coins").waitFor();
  await ada.getByText("sold for 20 to bob").waitFor();
});
