// The dashboard as real nodes serve it. EMBERFALL names the binary; without it, the release one is built.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { openPage, screenshot } from "./browser";

const binary = process.env.EMBERFALL ?? join(process.env.CARGO_TARGET_DIR ?? "../target", "release/emberfall");
const BUILD_MS = 1_800_000;
const patiently = { timeout: 60_000 };

beforeAll(() => {
  if (!process.env.EMBERFALL) execFileSync("cargo", ["build", "--release", "--bin", "emberfall"], { cwd: ".." });
}, BUILD_MS);

/** Runs the binary until the test ends. */
function start(args: string[], env = {}) {
  const child = spawn(binary, args, { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...env } });
  const exited = once(child, "exit");
  onTestFinished(async () => {
    child.kill("SIGINT");
    await exited;
  });
  return child;
}

async function freeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address() as AddressInfo;
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

test("in the demo, a newcomer calls a room, opens a festival and kills the node that served the page", async () => {
  const url = await new Promise<string>((found, failed) => {
    const lines = createInterface(start([]).stdout);
    lines.on("line", (line) => line.match(/http:\S+\?demo=\d+/)?.forEach(found));
    lines.on("close", () => failed(new Error("the demo ended without naming its dashboard")));
  });
  const page = await openPage(url);
  await page.getByText("Healthy · can lose 2 machines").waitFor();

  const context = page.getByRole("region", { name: "Context", exact: true });
  await context.getByTitle("/region:0", { exact: true }).click();
  await context.getByTitle("/region:0/room:1", { exact: true }).waitFor();
  await screenshot(page, "children");
  await context.getByLabel("Path").fill("/region:0/room:1");
  await context.getByLabel("Path").press("Enter");
  await context.getByLabel("State").getByText("till").waitFor();
  await context.getByLabel("Event").selectOption("say");
  await context.getByLabel("player").fill("nobody");
  await context.getByRole("button", { name: "Call" }).click();
  await context.getByText("no_such_player").waitFor();
  await context.getByLabel("Event").selectOption("look");
  await context.getByRole("button", { name: "Call" }).click();
  await context.getByText('"players"').waitFor();

  await page.getByRole("button", { name: "Open a festival" }).click();
  await page.getByText("A festival in /region:0").waitFor();
  await screenshot(page, "festival");

  const source = () => page.getByText("seen from").innerText();
  const server = (await source()).split(" ").pop()!;
  await page.locator("button.node", { hasText: server }).click();
  await page.getByRole("button", { name: `Kill ${server}` }).click();
  await expect.poll(source, patiently).not.toBe(`seen from ${server}`);
  await page.locator(".activity .failover").first().waitFor();
  await page.getByRole("region", { name: "Slowest calls" }).getByText("unattributed").waitFor();
  await screenshot(page, "failover");

  await page.getByText("5 / 5").waitFor();
  await page.getByText("Healthy · can lose 2 machines").waitFor();
  await page.getByText("✓ conserved").waitFor();
}, 300_000);

test("a secure node shows nothing until it is given an operator's token", async () => {
  const folder = mkdtempSync(join(tmpdir(), "loom-dashboard-"));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const run = (...args: string[]) => execFileSync(binary, [...args, "--keys", folder], { encoding: "utf8" });
  run("keys");
  const [address, peers] = [await freeAddress(), await freeAddress()];
  const addresses = ["--listen", address, "--peer-listen", peers, "--seeds", peers];
  const storage = ["--data", join(folder, "data"), "--keys", folder];
  start(["node", "--name", "n1", "--cores", "1", ...storage, ...addresses], { LOOM_WITNESS_DIR: folder });

  const page = await openPage("about:blank");
  await expect.poll(() => page.goto(`https://${address}/`).catch(() => undefined), patiently).toBeDefined();
  const signIn = async (role: string) => {
    await page.getByLabel("Token").fill(run("token", "--subject", "ada", "--role", role).trim());
    await page.getByRole("button", { name: "Sign in" }).click();
  };
  await signIn("player");
  await page.locator(".sign-in .trouble").waitFor();
  await screenshot(page, "sign-in");
  await signIn("operator");
  await page.getByText("Not founded yet").waitFor();
  await screenshot(page, "unfounded");
});

test("a call that is sent again, by accident or after a lost reply, is applied once", async () => {
  const folder = mkdtempSync(join(tmpdir(), "loom-dashboard-"));
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const [address, peers] = [await freeAddress(), await freeAddress()];
  const addresses = ["--listen", address, "--peer-listen", peers, "--seeds", peers];
  const storage = ["--data", join(folder, "data"), "--insecure"];
  start(["node", "--name", "n1", "--cores", "1", ...storage, ...addresses], { LOOM_WITNESS_DIR: folder });
  const post = (path: string, body: object) =>
    fetch(`http://${address}${path}`, { method: "POST", body: JSON.stringify(body) });
  const succeeds = (path: string, body: object) =>
    post(path, body).then(
      ({ ok }) => ok,
      () => false,
    );
  await expect.poll(() => succeeds("/v1/init", { tolerate: 0 }), patiently).toBe(true);
  const opening = { to: "/", event: "open_region", args: { region: "1", treasury: 0 } };
  await expect
    .poll(() => succeeds("/v1/call", { client: "c", seq: 1, at: Date.now(), ...opening }), patiently)
    .toBe(true);
  const gold = async () => (await (await post("/v1/call", { to: "/", event: "audit" })).json()).ok.gold;

  const page = await openPage(`http://${address}/`);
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
  await sendBy(() => call.dblclick({ delay: 100 }), "ok");
  await sendBy(() => context.getByLabel("gold").press("Enter"), "ok");
  expect(await gold()).toBe(1);
  await screenshot(page, "called");

  await context.getByRole("button", { name: "New event" }).click();
  await sendBy(() => call.click(), "ok");
  expect(await gold()).toBe(2);

  await fillIn("10");
  expect(await outcome.count()).toBe(0);
  await page.route("**/v1/call", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await sendBy(() => call.click(), "error");
  await page.reload();
  await fillIn("10");
  await sendBy(() => call.click(), "ok");
  expect(await gold()).toBe(12);

  // The reply comes while another context is shown, so nobody sees it.
  const goTo = async (path: string, shownField: string) => {
    await context.getByLabel("Path").fill(path);
    await context.getByLabel("Path").press("Enter");
    await context.getByLabel("State").getByText(shownField, { exact: true }).waitFor();
  };
  await fillIn("100");
  await page.route("**/v1/call", (route) => goTo("/region:1", "treasury").then(() => route.continue()), { times: 1 });
  const replied = page.waitForResponse("**/v1/call");
  await call.click();
  await (await replied).finished();
  await goTo("/", "regions");
  await fillIn("100");
  await sendBy(() => call.click(), "ok");
  expect(await gold()).toBe(112);
}, 300_000);
