// An operator's work, done from the page on real nodes.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { checkLayout, health, nodeRow, openPage, openView, panel, patiently, PHONE, search } from "./browser";
import { emberfall, founded, keepDoing, keepTalking, range, ROOM } from "./nodes";

const shownContext = (page: Page, path: string) => page.getByRole("heading", { name: path, exact: true }).waitFor();
const loseReply = (page: Page, url: string) =>
  page.route(url, (route) => route.fetch().then(() => route.abort()), { times: 1 });

test("a player is found by name, followed to another room, linked to, and never cut short in silence", async () => {
  const cluster = await emberfall();
  const items = Object.fromEntries(range(2000).map((index) => [`an-item-with-a-long-name-${1000 + index}`, 1]));
  await cluster.call(ROOM, "spawn", { player: "hoarder", gold: 1, items });
  const page = await openPage(cluster.url());
  const [results, context] = [page.getByRole("search"), panel(page, "Context")];

  await search(page, "nobody");
  await results.getByText("No context is named “nobody”.").waitFor();
  await search(page, "<b>a</b>");
  await results.getByText("“<b>a</b>” is no path.").waitFor();
  await search(page, " /region:1/ room:2 ");
  await shownContext(page, "/region:1/room:2");
  await search(page, "1");
  await results.getByRole("link", { name: ROOM }).waitFor();
  await checkLayout(page, "search");
  await search(page, "ada");
  await shownContext(page, `${ROOM}/player:ada`);

  await cluster.call("/region:1", "travel", { player: "ada", from: ROOM, to: "/region:1/room:2" });
  await context.getByText(`It has changed owner, and was at ${ROOM}/player:ada.`).waitFor();
  expect(page.url()).toBe(`${cluster.url()}#context=/region:1/room:2/player:ada`);
  await page.reload();
  await shownContext(page, "/region:1/room:2/player:ada");
  await cluster.call("/region:1/room:2", "despawn", { player: "ada" });
  await context.getByText("No context is at this path.").waitFor();
  expect(await context.getByLabel("State").count()).toBe(0);
  await page.goBack();
  await shownContext(page, "/region:1/room:2");

  await search(page, "player:hoarder");
  await context.getByText("1,000 more are left out.").waitFor();
  await context.locator("summary").click();
  await context.getByRole("button", { name: /Show all [\d,]+ characters/ }).click();
  await context.getByRole("button", { name: "Show less" }).waitFor();
  expect(Object.keys(JSON.parse(await context.locator("pre").innerText())).length).toBeGreaterThanOrEqual(1000);
  await checkLayout(page, "hoarder");
});

test("a call whose reply is lost is applied once though its context changes owner, and a namesake gets its own", async () => {
  const cluster = await founded({ program: "test-app", env: { LOOM_TEST_APP: "caravan" } });
  const bobIn = (wagon: number) => `/camp:0/wagon:${wagon}/rider:bob`;
  const [ada, namesake] = ["/camp:0/wagon:1/rider:ada", "/camp:1/wagon:0/rider:bob"];
  for (const [camp, wagon, rider] of [
    ["0", "0", "bob"],
    ["0", "1", "ada"],
    ["1", "0", "bob"],
  ])
    await cluster.call("/", "join", { camp, wagon, rider });
  const page = await openPage(`${cluster.url()}#context=${bobIn(0)}`);
  const context = panel(page, "Context");
  const fillIn = async (first: string) => {
    await context.getByLabel("Event", { exact: true }).selectOption("write");
    for (const [field, text] of Object.entries({ to: ada, first, count: "1", fallback: '"Nothing"' }))
      await context.locator(`input[name=${field}]`).fill(text);
  };
  const press = (name: string) => context.getByRole("button", { name }).click();
  const outcome = (kind: string | RegExp) => context.locator("output .tag", { hasText: kind }).waitFor();
  const received = async () => (await cluster.call(ada, "diary")).received;
  const loseReplyAndMove = async (first: string, from: number, to: number) => {
    await fillIn(first);
    await loseReply(page, "**/v1/call");
    await press("Call");
    await context.getByText("No reply came.").waitFor();
    await cluster.call("/", "hop", { rider: "bob", from: `/camp:0/wagon:${from}`, to: `/camp:0/wagon:${to}` });
    await shownContext(page, bobIn(to));
  };

  await loseReplyAndMove("1", 0, 1);
  await press("Call");
  await outcome("repeat");

  await loseReplyAndMove("2", 1, 0);
  await page.reload();
  await fillIn("2");
  await context.getByRole("button", { name: "Call" }).dblclick();
  await outcome(/ok|repeat|unsent/);
  await cluster.call(bobIn(0), "write", { to: ada, first: 3, count: 1, fallback: "Nothing" });
  await expect.poll(received, patiently).toContain(3);
  expect(await received()).toEqual([1, 2, 3]);

  await search(page, namesake);
  await shownContext(page, namesake);
  await fillIn("2");
  await press("Call");
  await checkLayout(page, "unsent");
  await press("New event");
  await press("Call");
  await outcome("ok");
  await expect.poll(received, patiently).toEqual([1, 2, 3, 2]);

  await search(page, bobIn(0));
  await shownContext(page, bobIn(0));
  await fillIn("2");
  await press("Call");
  await press("Ask for its outcome");
  await outcome("repeat");
  await context.getByText(`It was sent to ${bobIn(1)}.`).waitFor();
  await cluster.call(bobIn(0), "write", { to: ada, first: 4, count: 1, fallback: "Nothing" });
  await expect.poll(received, patiently).toEqual([1, 2, 3, 2, 4]);
});

test("the map works by keyboard, and on a phone a tap shows its context at once", async () => {
  const cluster = await emberfall();
  keepTalking(cluster);
  const page = await openPage(cluster.url());
  const press = async (...keys: string[]) => {
    for (const key of keys) await page.keyboard.press(key);
  };
  const focused = () =>
    page.evaluate(() => document.activeElement!.textContent.trim() || document.activeElement!.tagName);
  await page.getByText(/[23] contexts/).waitFor();
  await press("Tab", "Tab", "End");
  expect(await focused()).toBe("Parked tasks");
  await press("Home", "Tab", "Tab", "Tab", "Tab");
  expect(await focused()).toBe("CANVAS");
  await page.getByRole("tooltip").getByText("/region:1", { exact: true }).waitFor();
  await press("Enter");
  await page.getByRole("tooltip").getByText(ROOM).waitFor();
  await press("Enter");
  await shownContext(page, ROOM);
  expect(page.url()).toContain(`#map=/region:1&context=${ROOM}`);
  await page.getByLabel("Event", { exact: true }).selectOption("look");
  await page.getByRole("button", { name: "Call" }).press("Enter");
  await page.getByText('"players"').waitFor();
  expect(await focused()).toBe("Call");

  await page.getByRole("link", { name: "close" }).click();
  await page.setViewportSize(PHONE);
  await page.getByRole("application").click({ position: { x: 20, y: 20 } });
  await shownContext(page, ROOM);
  const heading = (await page.getByRole("heading", { name: ROOM }).boundingBox())!;
  expect(heading.y + heading.height).toBeLessThan(PHONE.height);
});

test("a node is drained, in spite of a double click and a lost reply, and may then be stopped", async () => {
  const cluster = await emberfall({ nodes: 4 });
  await cluster.move("/region:1", 2);
  const page = await openPage(`${cluster.url()}#node=n2`);
  await health(page, "Healthy");
  await page.getByRole("button", { name: "Drain…" }).dblclick();
  await loseReply(page, "**/v1/drain");
  await page.getByRole("button", { name: "Drain n2" }).dblclick();
  await page.getByText("It may have been done.").waitFor();
  await checkLayout(page, "drain");
  await page.getByRole("button", { name: "Ask again" }).click();
  await page.getByRole("dialog").getByText("n2 may be stopped.").waitFor();
  await page.keyboard.press("Escape");
  await nodeRow(page, "n2").getByText("may be stopped").waitFor();
  const { nodes } = await cluster.ask("status");
  expect(nodes.map((node: any) => node.state)).toEqual(["up", "draining", "up", "up"]);
  expect(nodes[1].leads).toBe(0);
});

test("an open dialog withdraws its word that a node may be stopped, once a shard needs that node", async () => {
  const cluster = await emberfall({ nodes: 3 });
  const page = await openPage(`${cluster.url()}#node=n2`);
  await health(page, "Healthy");
  await page.getByRole("button", { name: "Drain…" }).click();
  await page.getByRole("button", { name: "Drain n2" }).click();
  await page.getByRole("dialog").getByText("n2 may be stopped.").waitFor();
  await cluster.kill(3);
  await page.getByRole("dialog").getByText("don't stop it now").waitFor();
  expect(await page.getByRole("dialog").innerText()).not.toContain("may be stopped");
});

test("dead letters are retried once, whatever is clicked twice or lost, or are discarded", async () => {
  const cluster = await founded({ program: "test-app", env: { LOOM_TEST_APP: "caravan" } });
  const [bob, ada] = ["/camp:0/wagon:0/rider:bob", "/camp:0/wagon:0/rider:ada"];
  for (const rider of ["bob", "ada"]) await cluster.call("/", "join", { camp: "0", wagon: "0", rider });
  await cluster.call(ada, "rest", { asleep: true });
  await cluster.call(bob, "write", { to: ada, first: 1, count: 52, fallback: "Nothing" });
  const page = await openPage(cluster.url());
  await health(page, "Serving");
  await openView(page, "Dead letters 52");
  await cluster.call(ada, "rest", { asleep: false });
  const [letters, dialog] = [panel(page, "Dead letters"), page.getByRole("dialog")];
  const confirm = async (name: string, outcome: string) => {
    await dialog.getByRole("button", { name }).dblclick();
    await dialog.locator("output", { hasText: outcome }).waitFor();
  };
  const hasRows = (count: number) => expect.poll(() => letters.locator("tbody tr").count(), patiently).toBe(count);
  await hasRows(50);
  expect(await letters.locator("table [tabindex='0']").count()).toBe(1);
  await checkLayout(page, "dead-letters");

  await letters.getByRole("button", { name: "Next page" }).click();
  await hasRows(2);
  await letters.getByRole("button", { name: "Retry", exact: true }).first().dblclick();
  await loseReply(page, "**/v1/dead-letters/retry");
  await confirm("Retry 1 dead letter", "It may have been done.");
  await confirm("Ask again", "Done for 0 of 1.");
  await page.keyboard.press("Escape");
  await hasRows(1);
  await letters.getByRole("button", { name: "Discard" }).click();
  await confirm("Discard 1 dead letter", "ok Done.");
  await page.keyboard.press("Escape");

  await letters.getByRole("button", { name: "First page" }).click();
  await letters.getByRole("button", { name: "Retry these 50" }).click();
  await confirm("Retry 50 dead letters", "ok Done.");
  await letters.getByText("There are no dead letters.").waitFor();
  const received = async () => (await cluster.call(ada, "diary")).received;
  await expect.poll(received, patiently).toEqual([51, ...range(50).map((index) => index + 1)]);
});

test("a dead letter that has never met its receiver is retried only by itself, and after a warning", async () => {
  const cluster = await founded({ program: "test-app", env: { LOOM_TEST_APP: "caravan" } });
  const [bob, ada] = ["/camp:0/wagon:0/rider:bob", "/camp:0/wagon:0/rider:ada"];
  await cluster.call("/", "join", { camp: "0", wagon: "0", rider: "bob" });
  await cluster.call(bob, "write", { to: ada, first: 1, count: 2, fallback: "Nothing" });
  const page = await openPage(cluster.url());
  await openView(page, "Dead letters 2");
  await cluster.call("/", "join", { camp: "0", wagon: "0", rider: "ada" });
  const [letters, dialog] = [panel(page, "Dead letters"), page.getByRole("dialog")];
  await expect.poll(() => letters.getByText("Receiver unknown.").count(), patiently).toBe(2);
  expect(await letters.getByRole("button", { name: "Retry these" }).count()).toBe(0);

  await letters.getByRole("button", { name: "Retry", exact: true }).first().click();
  await dialog.getByText("It has never met its receiver.").waitFor();
  await dialog.getByRole("button", { name: "Retry 1 dead letter" }).click();
  await expect.poll(async () => (await cluster.call(ada, "diary")).received, patiently).toEqual([1]);
});

test("parked tasks are listed, retried and discarded", async () => {
  const cluster = await founded({ program: "unruly" });
  await cluster.call("/", "start_blocking", { ms: 3500 });
  const page = await openPage(`${cluster.url()}#view=tasks`);
  const tasks = panel(page, "Parked tasks");
  const parkedAt = async () => (await cluster.ask("tasks")).tasks[0]?.at ?? 0;
  const act = async (verb: string) => {
    await tasks.getByRole("button", { name: verb }).click();
    await page.getByRole("button", { name: `${verb} 1 parked task` }).click();
    await page.getByText("ok Done.").waitFor();
    await page.keyboard.press("Escape");
  };
  await tasks.getByRole("cell", { name: "block 3500" }).waitFor();
  await checkLayout(page, "tasks");
  const first = await parkedAt();
  await act("Retry");
  await expect.poll(parkedAt, patiently).toBeGreaterThan(first);
  await act("Discard");
  await tasks.getByText("There are no parked tasks.").waitFor();
  expect(await parkedAt()).toBe(0);
});

test("a context that nears a limit is named", async () => {
  const cluster = await founded({ program: "unruly" });
  const page = await openPage(`${cluster.url()}#view=limits`);
  await page.getByText("No context is known to be near a limit.").waitFor();
  await cluster.call("/", "plan_visits", { count: 80_000 });
  await page.getByRole("row", { name: "/ timers 80% 80,000 100,000" }).waitFor();
  await health(page, "Serving");
  await checkLayout(page, "limits");
});

test("the costliest event and context come first, and lead to why their calls were slow", async () => {
  const cluster = await emberfall();
  const items = Object.fromEntries(range(20_000).map((index) => [`item${index}`, 1]));
  keepTalking(cluster);
  keepDoing(async () => {
    await cluster.send("/region:1/room:2", "spawn", { player: "heavy", gold: 1, items });
    await cluster.send("/region:1/room:2", "despawn", { player: "heavy" });
  });
  const page = await openPage(`${cluster.url()}#view=cost`);
  const firstRow = (name: string) => panel(page, name).locator("tbody tr").first();
  await firstRow("Cost by event").getByText("room spawn").waitFor();
  await checkLayout(page, "cost");
  await openView(page, "Busiest");
  await firstRow("Busiest contexts").getByRole("link", { name: "/region:1/room:2" }).click();
  await panel(page, "Its slow calls")
    .getByText(/The slowest was (de)?spawn, in .* at n1/)
    .waitFor();
  await checkLayout(page, "busiest");
  await openView(page, "Slow calls");
  await panel(page, "Slow calls").getByRole("link", { name: "/region:1/room:2" }).first().waitFor();
  await checkLayout(page, "slow");
});

test("calls to a kind that does not exist leave room to count real events", async () => {
  const cluster = await founded({ program: "unruly" });
  for (const round of range(22)) await Promise.all(range(50).map((at) => cluster.send("/shed:1", `e${round}_${at}`)));
  await cluster.call("/", "dawdle", { ms: 100 });
  expect((await cluster.ask("top?by=event")).events.map((row: any) => row.event)).toContain("dawdle");
});

test("an outage after which the same node leads is listed, however many moves come after it", async () => {
  const cluster = await emberfall();
  expect((await cluster.ask("failovers")).failovers).toEqual([]);
  await cluster.kill(1);
  cluster.restart(1);
  await cluster.call(ROOM, "look");
  const page = await openPage(`${cluster.url()}#view=failovers`);
  await page.locator(".tag.failover").first().waitFor({ timeout: 20_000 });

  const move = { context: ROOM, from: "n1", to: "n1", pause_ms: 1, why: "operator" };
  const moves = range(150).map((later) => ({ ...move, at: Date.now() + later }));
  await page.route("**/v1/moves?*", (route) => route.fulfill({ json: { moves } }));
  await page.locator(".tag.move").first().waitFor();
  expect(await page.locator(".tag.failover").count()).toBeGreaterThan(0);
});

test("a drain that can't finish says so before it begins, and a drained node's CPU is what it measures", async () => {
  const cluster = await emberfall({ nodes: 3 });
  expect((await cluster.ask("status")).needed ?? []).toEqual([]);
  await expect.poll(() => cluster.ask("drain", { node: "n3" }), patiently).toHaveProperty("copies");
  const page = await openPage(`${cluster.url()}#node=n2`);
  await nodeRow(page, "n3").getByText("may be stopped").waitFor();
  await page.getByRole("button", { name: "Drain…" }).click();
  expect.soft(await page.getByRole("dialog").innerText()).toContain("This drain can't finish");
  await page.keyboard.press("Escape");

  // It still holds replicas, so each event costs it time.
  range(16).forEach(() => keepTalking(cluster));
  await expect.poll(() => nodeRow(page, "n3").innerText(), patiently).toMatch(/[1-9]\d*%/);
});
