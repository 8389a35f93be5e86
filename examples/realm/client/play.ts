// One player of the realm, who sits in the tavern, travels, hunts, trades in pelts, and looks at the hall of fame.

import { type Client, Rejected } from "loom-client";
import type { Realm } from "./realm.js";

/** What a player has seen by the end. */
export interface Tale {
  fame: number;
  bought: number;
  rank: number | bigint | undefined;
}

/** Publishes the bestiary, as a studio's own tool would. The client must be a server or an operator. */
export async function tune(client: Client<Realm>): Promise<void> {
  await client.session().call("/", "tune", { part: 1, parts: 1, monsters: { wolf: { loot: "pelt", fame: 100 } } });
}

/** Signs up as `name`, which must be the subject of the client's token, and plays for as long as `goOn` says. */
export async function play(client: Client<Realm>, name: string, goOn: (round: number) => boolean): Promise<Tale> {
  const session = client.session();
  const { regions, tavern, market, hall } = (await session.call("/", "sign_up", {})).value;
  const visit = await client.attend(tavern, { table: name.charCodeAt(name.length - 1) % 2 });
  let fame = 0;
  let bought = 0;
  for (let round = 0; goOn(round); round++) {
    if (round % 3 === 0) await session.call("/", "travel", { to: regions[round % regions.length]! });
    const won = Number((await session.call(`hero:${name}` as const, "hunt", { monster: "wolf" })).value);
    fame += won;
    await session.call("/", "sell", { market, item: "pelt", price: won });

    const { value: offers } = await session.call(market, "search", { item: "pelt" });
    const cheapest = offers.find((offer) => offer.seller !== name);
    if (!cheapest || round % 2 === 0) continue;
    try {
      await session.call("/", "buy", { market, offer: cheapest.key });
      bought++;
    } catch (error) {
      if (!(error instanceof Rejected && ["sold", "too_poor"].includes(error.code))) throw error;
    }
  }
  const { value: lines } = await session.call(hall, "around", { hero: name });
  await session.call(tavern, "say", { text: `I have won ${fame} fame.` });
  await visit.leave();
  return { fame, bought, rank: lines.find((line) => line.key === name)?.rank };
}
