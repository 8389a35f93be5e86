// Reading a feed of committed facts.

import { Refused } from "./errors.js";
import type { AnyApplication } from "./schema.js";
import type { Session } from "./session.js";

/** How often a feed is asked that has nothing new. Shards send it their records about as often. */
const POLL_MS = 100;

/** One record of a feed. */
export interface Fact<Data> {
  /** The same each time that this record is delivered, and no other record's. */
  id: string;
  /** That of the event which recorded it. */
  stamp: string;
  /** The event's time, in Unix ms. */
  time: number;
  /** The context that recorded it. */
  context: string;
  /** The subject of the event's caller. */
  caller: string;
  data: Data;
}

/** The next records of a feed, in the order in which they reached it. */
export interface Batch<Data> {
  records: Fact<Data>[];
  /** How many records since the last batch are no longer kept. */
  missed: number;
  /** How many later records the feed had. */
  behind: number;
  /** Has the cluster remember that the consumer is done with this batch, and with all before it. */
  ack(): Promise<void>;
}

export async function* consume<Data>(
  session: Session<AnyApplication>,
  name: string,
  consumer: string,
): AsyncGenerator<Batch<Data>, never> {
  const feed = `/loom.feed:${name}`;
  // A call expires in a long outage. It is then made anew, since a feed's calls do no harm twice.
  const call = async (event: string, cursor?: string): Promise<unknown> => {
    try {
      return (await session.call(feed, event, { consumer, cursor })).value;
    } catch (error) {
      if (!(error instanceof Refused) || error.code !== "expired") throw error;
      return (await session.call(feed, event, { consumer, cursor })).value;
    }
  };
  for (let last: string | undefined; ;) {
    const value = await call("loom.feed.read", last);
    const { cursor, ...batch } = value as Omit<Batch<Data>, "ack"> & { cursor: string };
    const ack = async (): Promise<void> => void (await call("loom.feed.ack", cursor));
    last = cursor;
    if (batch.records.length > 0 || batch.missed > 0) yield { ...batch, ack };
    else await new Promise((wake) => setTimeout(wake, POLL_MS));
  }
}
