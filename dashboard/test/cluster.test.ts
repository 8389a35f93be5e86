// The demo, a secure cluster, and the form that calls an event.

import { createInterface } from "node:readline";
import { expect, test } from "vitest";
import { checkLayout, health, nodeRow, openPage, openView, panel, patiently, search } from "./browser";
import { founded, start, unfounded } from "./nodes";

test("in the demo, a newcomer calls a room, opens a festival and kills the node that served the page", async () => {
  const url = await new Promise<string>((found, failed) => {
    const lines = createInterface(start("emberfall", [], {}, "SIGINT").stdout);
    lines.on("line", (line) => line.match(/http:\S+\?demo=\d+/)?.forEach(found));
    lines.on("close", () => failed(new Error("the demo ended without naming its dashboard")));
  });
  const page = await openPage(url);
  await page.getByText("Healthy · can lose 2 machines").waitFor();

  const context = page.getByRole("region", { name: "Context", exact: true });
  await context.getByTitle("/region:0", { exact: true }).click();
  await context.getByTitle("/region:0/room:1", { exact: true }).waitFor();
  await search(page, "/region:0/room:1");
  await context.getByLabel("State").getByText("till").waitFor();
  await context.getByLabel("Event").selectOption("say");
  await context.getByLabel("player").fill("nobody");
  await context.getByRole("button", { name: "Call" }).click();
  await context.getByText("no_such_player").waitFor();
  await context.getByLabel("Event").selectOption("look");
  await context.getByRole("button", { name: "Call" }).click();
  await context.getByText('"players"').waitFor();

  const gold = async () => parseInt((await page.locator(".gold").innerText()).replaceAll(",", ""));
  const before = await gold();
  await search(page, "/");
  await context.getByLabel("Event").selectOption("fund");
  await context.getByLabel("region").fill("1");
  await context.getByLabel("gold").fill("7");
  await context.getByRole("button", { name: "Call" }).click();
  await expect.poll(gold, patiently).toBe(before + 7);
  await page.getByText("✓ conserved").waitFor();

  await page.route("**/demo/festival", (route) => route.abort(), { times: 1 });
  await page.getByRole("button", { name: "Open a festival" }).click();
  await panel(page, "Demo").getByText("No answer came.").waitFor();
  await panel(page, "Demo").getByText("No answer came.").waitFor({ state: "hidden" });
  await page.getByRole("button", { name: "Open a festival" }).click();
  await page.getByText("A festival in /region:0").waitFor();
  await checkLayout(page, "festival");

  const source = () => page.getByText("seen from").innerText();
  const server = (await source()).split(" ").pop()!;
  const kills: string[] = [];
  page.on("request", (request) => request.url().endsWith("/kill") && kills.push(request.postDataJSON().node));
  await nodeRow(page, server).click();
  // A node that the festival has starved hands its shard over for a while, and its death would then cause no failover.
  const leaders = async () => {
    const status: { shards: { leader?: string }[] } = await (await fetch(new URL("/v1/status", url))).json();
    return status.shards.map((shard) => shard.leader);
  };
  await expect.poll(leaders, patiently).toContain(server);
  await page.getByRole("button", { name: `Kill ${server}` }).dblclick();
  await page.keyboard.press("Enter");
  await expect.poll(source, patiently).not.toBe(`seen from ${server}`);
  expect(new Set(kills)).toEqual(new Set([server]));
  await checkLayout(page, "killed");
  await openView(page, "Failovers");
  await page.getByRole("link", { name: "hide moves" }).click();
  await page.locator(".tag.failover").first().waitFor();
  await openView(page, "Slow calls");
  await panel(page, "Slow calls").getByText("unattributed").waitFor();

  await page.getByText("5 / 5").waitFor();
  await page.getByText("Healthy · can lose 2 machines").waitFor();
  await page.getByText("✓ conserved").waitFor();

  await page.route("**/demo", (route) => route.abort());
  await page.locator(".gold.poor", { hasText: "not audited for" }).waitFor();
}, 300_000);

test("a secure cluster shows nothing without an operator's token, and the page turns to another node over TLS", async () => {
  const cluster = await unfounded({ nodes: 3, secure: true });
  const page = await openPage(cluster.url());
  const signIn = async (role: string) => {
    await page.getByLabel("Token").fill(cluster.token(role));
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  await signIn("player");
  await page.locator(".sign-in .trouble").waitFor();
  await checkLayout(page, "sign-in");
  await signIn("operator");
  await page.getByText("Not founded yet").waitFor();
  await checkLayout(page, "unfounded");

  await cluster.found();
  await health(page, "Healthy");
  const schemes = new Set<string>();
  page.on("request", (request) => schemes.add(new URL(request.url()).protocol));
  await cluster.kill(1);
  await page.getByText(/seen from n[23]/).waitFor();
  await nodeRow(page, "n1").getByText("down").waitFor();
  await health(page, "Serving");
  await page.getByRole("button", { name: "Call" }).click();
  await page.getByText('"players"').waitFor();
  expect([...schemes]).toEqual(["https:"]);
});

test("a call that is sent again, by accident or after a lost reply, is applied once", async () => {
  const cluster = await founded();
  await cluster.call("/", "open_region", { region: "1", treasury: 0 });
  const gold = async () => (await cluster.call("/", "audit")).gold;

  const page = await openPage(cluster.url());
  const context = page.getByRole("region", { name: "Context", exact: true });
  const call = context.getByRole("button", { name: "Call" });
  const outcome = context.locator("output .tag");
  const fillIn = async (amount: string) => {
    await context.getByLabel("Event").selectOption("fund");
    await context.getByLabel("region").fill("1");
    await context.getByLabel("gold").fill(amount);
  };
  const sendBy = async (press: () => Promise<void>, kind: string) => {
    const sending = page.waitForRequest("**/v1/call");
    await press();
    await (await sending).response();
    await expect.poll(() => outcome.innerText(), patiently).toBe(kind);
  };

  await fillIn("1");
  await sendBy(() => call.dblclick({ delay: 100 }), "repeat");
  await sendBy(() => context.getByLabel("gold").press("Enter"), "repeat");
  expect(await gold()).toBe(1);
  await checkLayout(page, "called");

  await context.getByRole("button", { name: "New event" }).click();
  await sendBy(() => call.click(), "ok");
  expect(await gold()).toBe(2);

  await fillIn("10");
  expect(await outcome.count()).toBe(0);
  await page.route("**/v1/call", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await sendBy(() => call.click(), "unknown");
  await page.reload();
  await fillIn("10");
  await sendBy(() => call.click(), "repeat");
  expect(await gold()).toBe(12);

  // The reply comes while another context is shown, so nobody sees it.
  const goTo = async (path: string, shownField: string) => {
    await search(page, path);
    await context.getByLabel("State").getByText(shownField, { exact: true }).waitFor();
  };
  await fillIn("100");
  await page.route("**/v1/call", (route) => goTo("/region:1", "treasury").then(() => route.continue()), { times: 1 });
  const replied = page.waitForResponse("**/v1/call");
  await call.click();
  await (await replied).finished();
  await goTo("/", "regions");
  await fillIn("100");
  await sendBy(() => call.click(), "repeat");
  expect(await gold()).toBe(112);
}, 300_000);
