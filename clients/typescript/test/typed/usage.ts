// Compiled and never run: what the generated types allow, and what they catch.

import { expectTypeOf } from "vitest";
import type { Client, RejectionOf } from "../../src/index.js";
import type { Emberfall } from "./emberfall.js";

/** An integer of 64 bits. */
type Wide = number | bigint;

export async function typed(client: Client<Emberfall>, region: number, somewhere: string) {
  const session = client.session();
  const room = `/region:${region}/room:12` as const;
  expectTypeOf((await session.call(`${room}/player:99`, "walk", { x: 1, y: 2 })).value.steps).toEqualTypeOf<Wide>();
  expectTypeOf((await session.call("/", "fund", { region: "7", gold: 5 })).value.minted).toEqualTypeOf<Wide>();
  expectTypeOf((await session.call(somewhere, "look", {})).value.till).toEqualTypeOf<Wide>();
  expectTypeOf<"same_player">().toExtend<RejectionOf<Emberfall, typeof room, "trade">>();

  // @ts-expect-error A room does not walk.
  await session.call(room, "walk", { x: 1, y: 2 });
  // @ts-expect-error An argument is missing.
  await session.call(room, "say", { player: "99" });

  const mirror = await client.mirror(room);
  expectTypeOf(mirror.view.till).toEqualTypeOf<Wide>();
  expectTypeOf(mirror.view.players["99"]!.gold).toEqualTypeOf<Wide | undefined>();
  mirror.onChange(["players", "*", "position"], (now) => {
    expectTypeOf(now).toEqualTypeOf<[number, number, Wide] | undefined>();
  });
  // @ts-expect-error The population is not marked as visible.
  mirror.view.population;

  for await (const update of await client.subscribe(room)) {
    if (update.op === "output" && "said" in update.data) expectTypeOf(update.data.said.text).toBeString();
  }
}
