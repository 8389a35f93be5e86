// The example `realm`, played by its own client on real nodes, of which one is killed.

import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { format } from "prettier";
import { expect, onTestFinished, test } from "vitest";
import { play, tune } from "../../../examples/realm/client/play.js";
import type { Offer, Realm } from "../../../examples/realm/client/realm.js";
import { Client } from "../dist/node.js";
import { build, startCluster } from "./cluster.js";

/** Long enough to build the nodes first. */
const SLOW = { timeout: 1_800_000 };
const PATIENT = { timeout: 60_000 };
const PLAYERS = 24;
const ROUNDS = 20;
const [MARKET, HALL] = ["/market:main", "/hall:main"] as const;

const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

test("the realm's gold, pelts and ranks add up, though the market's node is killed", SLOW, async () => {
  const { nodes, stop } = await startCluster("realm");
  onTestFinished(async () => void (await stop()), 60_000);
  const addresses = nodes.map((node) => node.address);
  const connect = async (token?: string) => {
    const client = await Client.connect<Realm>({ addresses, token, tls: false });
    onTestFinished(() => client.close());
    return client;
  };
  const generate = ["generate", "typescript", "--address", addresses[0]!, "--name", "Realm"];
  const types = await format(`${execFileSync(build("loom"), generate)}`, { parser: "typescript", printWidth: 120 });
  expect(readFileSync("../../examples/realm/client/realm.ts", "utf8")).toBe(types);

  const operator = await connect();
  await tune(operator);
  let isKilled = false;
  const goOn = (round: number) => {
    if (round === ROUNDS / 2 && !isKilled) {
      const host = JSON.parse(
        `${execFileSync(build("loom"), ["where", MARKET, "--json", "--address", addresses[0]!])}`,
      );
      isKilled = process.kill(nodes.find((node) => node.address === host.address)!.pid, "SIGKILL");
    }
    return round < ROUNDS;
  };
  const names = Array.from({ length: PLAYERS }, (_, number) => `p${10 + number}`);
  const tales = await Promise.all(names.map(async (name) => play(await connect(`player:${name}`), name, goOn)));
  const bought = sum(tales.map((tale) => tale.bought));
  expect([isKilled, bought > 0]).toEqual([true, true]);

  const session = operator.session();
  const offers: Offer[] = [];
  for (;;) {
    const { value: page } = await session.call(MARKET, "search", { item: "pelt", after: offers.at(-1)?.key });
    if (page.length === 0) break;
    offers.push(...page);
  }
  const prices = offers.map((offer) => offer.key[1]);
  expect(prices).toEqual([...prices].sort((a, b) => a - b));
  expect(offers).toHaveLength(PLAYERS * ROUNDS - bought);
  expect(new Set(offers.map((offer) => offer.key[2])).size).toBe(offers.length);

  // Sellers are paid, and fame is counted, by follow-ups.
  const heroes = await Promise.all(
    names.map(async (name) => operator.mirror((await session.find("hero", name)) as `${string}/hero:${string}`)),
  );
  expect(heroes.map((hero) => hero.view.bag.pelt ?? 0)).toEqual(tales.map((tale) => tale.bought));
  await expect.poll(() => sum(heroes.map((hero) => Number(hero.view.gold))), PATIENT).toBe(100 * PLAYERS);
  const byFame = names.map((key, number) => ({ key, score: tales[number]!.fame })).sort((a, b) => b.score - a.score);
  const lines = byFame.map((line, above) => ({ ...line, rank: above + 1 }));
  const page = async (from: number) => (await session.call(HALL, "page", { from })).value;
  await expect.poll(async () => [...(await page(1)), ...(await page(21))], PATIENT).toEqual(lines);
  expect((await session.call(HALL, "around", { hero: lines[9]!.key })).value).toEqual(lines.slice(7, 12));

  // No visit has lapsed, though some clients have lost their node.
  const partings = [];
  for await (const update of await operator.subscribe("/tavern:main", 1)) {
    if (update.op === "output" && "went" in update.data) partings.push(update.data.went);
    if (partings.length === PLAYERS) break;
  }
  expect(partings.sort((a, b) => a.who.localeCompare(b.who))).toEqual(names.map((who) => ({ who, why: "left" })));

  expect((await session.call(HALL, "end_season", {})).value).toEqual(lines.slice(0, 3));
  expect(await page(1)).toEqual([]);

  await expect(
    // @ts-expect-error A hero's address is not a market's.
    session.call("/", "sell", { market: "/region:meadow/hero:p10", item: "pelt", price: 1 }),
  ).rejects.toThrow();
  // @ts-expect-error A hero has no such event.
  await expect(session.call("/region:meadow/hero:p10", "page", { from: 1 })).rejects.toThrow();
});
