// One player of the realm, who hunts, sells the pelts, buys the cheapest one, and looks at the hall of fame.

import { type Client, Rejected } from "loom-client";
import type { Realm } from "./realm.js";

/** What a player has seen by the end. */
export interface Tale {
  hero: `${string}/hero:${string}`;
  fame: number;
  bought: number;
  rank: number | undefined;
}

/** Signs up as `name`, which must be the subject of the client's token, and plays for as long as `goOn` says. */
export async function play(client: Client<Realm>, name: string, goOn: (round: number) => boolean): Promise<Tale> {
  const session = client.session();
  const { hero, market, hall } = (await session.call("/", "sign_up", {})).value;
  let fame = 0;
  let bought = 0;
  for (let round = 0; goOn(round); round++) {
    const { value: won } = await session.call(hero, "hunt", {});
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
  return { hero, fame, bought, rank: lines.find((line) => line.key === name)?.rank };
}
