// The page shows nothing that is not so while real nodes are full, paused, dead or cut off.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { checkLayout, figures, health, nodeRow, openPage, openView, panel, patiently } from "./browser";
import { emberfall, founded, keepTalking, range } from "./nodes";

test("full disks are an alarm", async () => {
  const cluster = await founded({ program: "unruly", flags: ["--disk-mib", "64"] });
  const page = await openPage(cluster.url());
  await health(page, "Healthy");
  let seed = 0;
  const isFull = async () => {
    const name = String(++seed);
    await cluster.send("/", "build", { name });
    await cluster.send("/", "stuff", { name, bytes: 1 << 20, seed });
    return page.locator(".health.bad", { hasText: "Disks full" }).isVisible();
  };
  await expect.poll(isFull, { ...patiently, interval: 1 }).toBe(true);
  await checkLayout(page, "full");
});

test("without a quorum no load is claimed, and without any answer all figures are gone or marked as old", async () => {
  const cluster = await emberfall({ nodes: 5 });
  await cluster.move("/region:1", 3);
  keepTalking(cluster);
  const page = await openPage(cluster.url());
  await expect.poll(async () => (await figures(page)).join(), patiently).toMatch(/^5 \/ 5,\d+,[1-9]\d*,.*s$/);
  await panel(page, "Contexts")
    .getByText(/[23] contexts/)
    .waitFor();

  for (const node of [3, 4, 5]) cluster.signal(node, "SIGSTOP");
  await health(page, "No quorum");
  await panel(page, "Contexts")
    .getByText(/[23] not answering/)
    .waitFor();
  await expect.poll(async () => (await figures(page)).join(), patiently).toMatch(/^2 \/ 5,–,[–0],/);
  expect(await nodeRow(page, "n3").innerText()).toMatch(/down\s+–\s+–\s+–/);
  await checkLayout(page, "no-quorum");

  for (const node of [1, 2]) cluster.signal(node, "SIGSTOP");
  await health(page, "No answer");
  expect(await figures(page)).toEqual(["–", "–", "–", "–"]);
  expect(await page.locator("button.node .tag").allInnerTexts()).toEqual(range(5).map(() => "unknown"));
  for (const name of ["Events/s", "Latency", "Contexts", "Nodes", "Context"]) {
    await panel(page, name)
      .getByText(/^Old: from n\d, \d+ s ago/)
      .waitFor();
  }
  await checkLayout(page, "silent");

  for (const node of [1, 2, 3, 4, 5]) cluster.signal(node, "SIGCONT");
  await health(page, "Healthy");
  await expect.poll(() => page.locator(".old").count(), patiently).toBe(0);
});

test("one panel whose answers stop is marked as old, beside others that are not", async () => {
  const cluster = await founded();
  const page = await openPage(`${cluster.url()}#view=slow`);
  await panel(page, "Slow calls")
    .getByTitle(/^from n1/)
    .waitFor();
  await page.route("**/v1/why*", () => {});
  await panel(page, "Slow calls")
    .getByText(/^Old: from n1/)
    .waitFor();
  await expect.poll(() => page.locator(".old").count(), patiently).toBe(1);
});

/** For each column of the chart of events, whether its curve is there. */
function curveOf(page: Page) {
  return panel(page, "Events/s")
    .locator("canvas")
    .evaluate((canvas: HTMLCanvasElement) => {
      const { data, width } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
      const columns = Array.from({ length: width }, () => " ");
      for (let at = 0; at < data.length; at += 4)
        if (data[at + 2]! > 240 && data[at + 3]! > 100) columns[(at / 4) % width] = "-";
      return columns.join("").trim();
    });
}

test("a failover names whom it touched, and leaves a gap in the history", async () => {
  const cluster = await emberfall({ nodes: 3 });
  await cluster.move("/region:1", 3);
  keepTalking(cluster);
  const page = await openPage(`${cluster.url()}#view=failovers`);
  const showsLoad = () => expect.poll(async () => (await figures(page))[2], patiently).toMatch(/^[1-9]/);
  await showsLoad();
  await expect.poll(() => curveOf(page), patiently).toMatch(/-{20}$/);

  const busySecond = Math.floor(Date.now() / 1000) - 2;
  await cluster.kill(3);
  const failover = page
    .getByRole("row")
    .filter({ hasText: /failover\s*n3/ })
    .filter({ hasText: "/region:1" })
    .last();
  expect(await failover.innerText()).toMatch(/n3 → n[12] · \d+ contexts waited for [\d.]+ m?s/);
  await expect.poll(() => curveOf(page), patiently).toMatch(/- {3,}-/);
  await failover.getByRole("link", { name: "/region:1", exact: true }).click();
  await panel(page, "Context").getByText("treasury").first().waitFor();
  await checkLayout(page, "failover");

  // The node has forgotten the load that it carried, so a new page must not draw those seconds as idle.
  cluster.restart(3);
  await health(page, "Healthy");
  await page.reload();
  await showsLoad();
  await page.route("**/v1/history*", () => {});
  const chart = panel(page, "Events/s");
  await chart.getByText("Old:").waitFor();
  const [from, to] = (await chart.getByRole("img").getAttribute("data-seconds"))!.split(" ").map(Number);
  const plot = chart.locator(".u-over");
  const x = ((busySecond - from!) / (to! - from!)) * (await plot.boundingBox())!.width;
  if (x >= 0) {
    await plot.hover({ position: { x: x + 1, y: 5 } });
    await expect.poll(() => chart.locator("header b").allInnerTexts(), patiently).toEqual(["–", "–"]);
  }
});

test("the page's own node is shown as cut off, and the others are never called down", async () => {
  const cluster = await founded({ nodes: 3 });
  const page = await openPage(cluster.url());
  await health(page, "Healthy");
  await openView(page, "Failovers");
  // At first the page is on its node's side of the cut.
  for (const node of [2, 3]) await page.route(`${cluster.url(node)}**`, (route) => route.abort());
  await cluster.ask("faults", { cut: ["n2", "n3"] });
  await health(page, "n1 is cut off");
  expect(await page.locator("button.node .tag").allInnerTexts()).toEqual(["cut off", "unknown", "unknown"]);
  expect(await figures(page)).toEqual(["–", "–", "–", "–"]);

  await page.unrouteAll();
  await page.getByText(/seen from n[23]/).waitFor();
  await expect.poll(async () => (await figures(page))[0], patiently).toBe("2 / 3");
  expect(await nodeRow(page, "n1").innerText()).toContain("cut off");
  await checkLayout(page, "cut-off");

  await cluster.ask("faults", {});
  await health(page, "Healthy");
  const rows = await page.locator("tr", { has: page.locator(".tag:is(.up, .down, .cut)") }).allInnerTexts();
  expect(rows.map((row) => row.split(/\s+/).slice(1).join(" ").trim())).toEqual(["up n1", "cut off n1"]);
});

test("a page on the smaller side of a partition turns to the greater side", async () => {
  const cluster = await founded({ nodes: 5 });
  const page = await openPage(cluster.url());
  await health(page, "Healthy");
  await Promise.all([1, 2].map((node) => cluster.ask("faults", { cut: ["n3", "n4", "n5"] }, node)));
  await page.getByText(/seen from n[345]/).waitFor();
  await health(page, "Serving");
  await expect.poll(async () => (await figures(page))[0], patiently).toBe("3 / 5");
});
