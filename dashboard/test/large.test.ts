// No test machine runs 800 nodes, so here the answers of such a cluster are made up. The other tests have real ones.
// With MEASURE set to a number of seconds, this also prints how busy the page is over that time.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { Page } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { checkLayout, openPage } from "./browser";
import { range } from "./nodes";

const scatter = (seed: number) => Math.abs(Math.sin(seed + 1) * 43758.5453) % 1;

function rooms(region: number) {
  return range(200).map((room) => {
    const index = region * 200 + room;
    const usual = 13 / Math.sqrt(scatter(index) + 1e-4);
    const events_per_s = region !== 137 ? usual : room === 90 ? 20_000 : usual * 36;
    return { context: `/region:${region}/room:${room}`, node: `n${Math.floor(index / 75)}`, events_per_s };
  });
}

function answer(url: URL, address: string): object | undefined {
  const now = Date.now();
  switch (url.pathname) {
    case "/v1/status": {
      const nodes = range(800).map((index) => {
        const cpu = index % 100 === 66 ? 0.9 : 0.2 + 0.3 * scatter(index);
        const state = index === 412 ? "down" : "up";
        return {
          name: `n${index}`,
          address,
          state,
          contexts: 2575,
          events_per_s: cpu * 5400,
          cpu,
          machine: `m${index}`,
          resident_bytes: 4e6,
          leads: 1,
          copies: 5,
        };
      });
      const shards = range(800).map((index) => {
        const copies = range(5).map((copy) => `n${(index + copy) % 800}`);
        return {
          id: String(index),
          state: "serving",
          leader: copies[0],
          full: false,
          quorum: true,
          copies,
          healthy: copies,
        };
      });
      return {
        shards,
        advice: [],
        failing_disks: [],
        nearly_full: [],
        ready: true,
        founded: true,
        tolerates: 1,
        tolerate: 2,
        node: "n0",
        nodes,
      };
    }
    case "/v1/tree": {
      const context = url.searchParams.get("context")!;
      const region = (index: number) => [{ ...rooms(index)[0], context: `/region:${index}` }, ...rooms(index)];
      return { entries: context === "/" ? range(300).flatMap(region) : region(+context.slice(8)), missing: [] };
    }
    case "/v1/history": {
      const second = (ago: number) => ({
        events_per_s: 1.5e6,
        busiest_events_per_s: 4800,
        p50_ms: 2,
        p99_ms: 6 + scatter(ago),
      });
      const cpu_by_node = Object.fromEntries(range(800).map((index) => [`n${index}`, scatter(index)]));
      return {
        cpu_by_node,
        history: range(300).map((index) => ({ at: now - (299 - index) * 1000, ...second(index) })),
      };
    }
    case "/v1/moves":
      return {
        moves: [{ context: "/region:137/room:90", from: "n366", to: "n66", at: 1e12, pause_ms: 7, why: "hot" }],
      };
    case "/v1/inspect":
      return { context: "/", node: "n0", fields: { motto: "<b>bold</b>" } };
    case "/v1/failovers":
      return { failovers: [] };
  }
}

async function measure(page: Page, seconds: number) {
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable");
  await page.addInitScript(() => {
    const tasks: number[] = ((window as any).longTasks = []);
    new PerformanceObserver((list) => tasks.push(...list.getEntries().map((task) => task.duration))).observe({
      type: "longtask",
    });
  });
  await page.reload();
  await page.waitForTimeout(seconds * 1000);
  const { metrics } = await session.send("Performance.getMetrics");
  const busy = metrics.find(({ name }) => name === "TaskDuration")!.value / seconds;
  console.log(`busy ${(100 * busy).toFixed(1)}%; tasks over 50 ms: ${await page.evaluate("longTasks.join()")}`);
}

test("800 nodes and 60,000 rooms fit on one screen, and the hot region is one click away", async () => {
  const types: Record<string, string> = { js: "text/javascript", css: "text/css", svg: "image/svg+xml" };
  const server = createServer((request, response) => {
    const url = new URL(request.url!, "http://node");
    if (url.pathname.startsWith("/v1/")) {
      const body = answer(url, request.headers.host!);
      return response.writeHead(body ? 200 : 404).end(JSON.stringify(body));
    }
    const file = url.pathname === "/" ? "/index.html" : url.pathname;
    response
      .writeHead(200, { "content-type": types[file.split(".").pop()!] ?? "text/html" })
      .end(readFileSync(`../crates/node/dashboard${file}`));
  });
  await new Promise<void>((listening) => server.listen(0, "127.0.0.1", listening));
  onTestFinished(() => void server.close());

  const page = await openPage(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  if (process.env.MEASURE) await measure(page, Number(process.env.MEASURE));
  await page.getByText("60,300 contexts").waitFor();
  await page.getByText("799 / 800").waitFor();
  await page.getByText("<b>bold</b>").waitFor();
  expect(await page.locator("button.node").first().innerText()).toContain("n412");
  expect(await page.evaluate(() => document.documentElement.scrollHeight <= innerHeight)).toBe(true);
  await checkLayout(page, "large");

  const map = (await page.locator(".map canvas").boundingBox())!;
  await page.mouse.move(map.x + 200, map.y + 100);
  const tooltip = (await page.getByRole("tooltip").boundingBox())!;
  expect(Math.hypot(tooltip.x - map.x - 200, tooltip.y - map.y - 100)).toBeLessThan(40);
  await page.mouse.click(map.x + map.width * 0.51, map.y + map.height * 0.51);
  await page.getByText("200 contexts").waitFor();
  await page.getByLabel("Find a node").fill("n77");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await page.getByText("on m77 ").waitFor();
  await checkLayout(page, "large-region");
});
