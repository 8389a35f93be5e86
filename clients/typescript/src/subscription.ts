// Keeps a subscription's place, so that it can be asked for again from there: on another node, or once a slow reader
// has caught up.

import { Ended, Refused } from "./errors.js";
import type { Link } from "./link.js";
import type { Pool } from "./pool.js";
import type { SubscriptionMessage } from "./protocol.js";

/** With this many updates unread, the flow stops until half are read, and then resumes where it stopped. */
const UNREAD_UPDATES = 8192;
/** A request that has had no answer for this long is made again. */
const OVERDUE_MS = 6000;
/**
 * A node that puts a request off only after this long has tried to reach the context, and needs no second chance.
 * It is not asked again for up to as long, in which another can be dialled.
 */
const SLOW_REFUSAL_MS = 1000;

/** The next output; or word that those before `next` are no longer kept, as the reader was away for too long. */
export type Update<Data> = { op: "output"; n: number; stamp: string; data: Data } | { op: "gap"; next: number };

/**
 * A context's outputs, each once and in order, whichever nodes fail. Leaving its `for await` loop closes it. If the
 * context is deleted or changes owner, the loop throws `Ended` after the last output.
 */
export interface Subscription<Data> extends AsyncIterableIterator<Update<Data>> {
  /** The number of the output at which it began. */
  readonly first: number;
  close(): void;
}

/** The reader's end. */
export class Reader<Data> implements Subscription<Data> {
  first = 0;
  /** Known once confirmed. It keeps a resumption from passing to a context that has since come to the same path. */
  incarnation?: number;
  /** Known once confirmed. It keeps a resumption from passing to another cluster, as after a restore. */
  cluster = 0;
  isClosed = false;
  /** Tells the node at once, since a subscription counts against its limit until then. */
  onClose?: () => void;
  readonly unread: Update<Data>[] = [];
  /** Settles when a node first answers. */
  readonly confirmed: Promise<void>;
  confirm!: () => void;
  private refuse!: (error: Error) => void;
  private error?: Error;
  private readonly waiting: (() => void)[] = [];

  /** `wanted` is the next output's number. It is unknown until confirmed, if that is "from now on". */
  constructor(public wanted?: number) {
    this.confirmed = new Promise((resolve, reject) => ([this.confirm, this.refuse] = [resolve, reject]));
  }

  async next(): Promise<IteratorResult<Update<Data>, undefined>> {
    while (this.unread.length === 0 && !this.isClosed) await new Promise<void>((wake) => this.waiting.push(wake));
    const value = this.unread.shift();
    if (!value && this.error) throw this.error;
    return value ? { value } : { done: true, value };
  }

  async return(): Promise<IteratorResult<Update<Data>, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  close(): void {
    this.isClosed = true;
    this.unread.length = 0;
    this.onClose?.();
    this.wake();
  }

  /** The reader gets the error after what it has not yet read. */
  fail(error: Error): void {
    this.isClosed = true;
    this.error = error;
    this.refuse(error);
    this.wake();
  }

  wake(): void {
    for (const wake of this.waiting.splice(0)) wake();
  }
}

/**
 * The node's end. Messages do not say which request they answer. So there is one request at a time, and it is never
 * withdrawn before its answer: then whatever comes before that answer belongs to an earlier one.
 */
export class Watch {
  /** `superseded` means asked, for a reader that has since been replaced. */
  private state: "unasked" | "asked" | "superseded" | "flowing" = "unasked";
  private link?: Link;
  private askedAt = 0;
  /** Where its latest request got a retryable error, and when it may ask there again. */
  private putOffBy?: Link;
  private notBefore = 0;

  constructor(
    private readonly context: string,
    public reader: Reader<unknown>,
    private readonly pool: Pool,
  ) {}

  replaceReader(reader: Reader<unknown>): void {
    this.reader = reader;
    reader.onClose = (): void => {
      if (this.reader.isClosed && this.state === "flowing") this.withdraw();
    };
    if (this.state === "asked") this.state = "superseded";
    if (this.state === "flowing") this.withdraw();
  }

  /** Brings the subscription to its best node, or ends it if nobody reads. Returns whether it is still needed. */
  review(): boolean {
    const { reader, pool, link } = this;
    const best = pool.linkForFeed(this.context);
    if (link?.state === "closed" || (this.state === "flowing" && (reader.isClosed || link !== best))) {
      this.withdraw();
    } else if (link && this.state !== "flowing" && pool.waitedSince(this.askedAt) > OVERDUE_MS) {
      this.withdraw();
      pool.suspect(link, "feed");
    }
    const isDue = this.state === "unasked" && (best !== this.putOffBy || performance.now() >= this.notBefore);
    if (isDue && !reader.isClosed && best && reader.unread.length < UNREAD_UPDATES / 2) {
      [this.state, this.link, this.askedAt] = ["asked", best, performance.now()];
      const { wanted: from, incarnation, cluster } = reader;
      best.send(JSON.stringify({ op: "subscribe", context: this.context, from, incarnation, cluster }));
    }
    return !reader.isClosed || this.state !== "unasked";
  }

  handleMessage(link: Link, message: SubscriptionMessage): void {
    const { reader, state } = this;
    if (link !== this.link) return;
    // An end answers no request, so one that comes before the answer belongs to a subscription that was withdrawn.
    if (message.op === "error" && message.ended && state !== "flowing") return;
    if (state === "superseded") {
      if (message.op === "subscribed" || message.op === "error") this.withdraw();
    } else if (message.op === "error") {
      [this.state, this.link] = ["unasked", undefined];
      const { retry, code, message: why, moved_to } = message.error;
      const wasSlow = state === "asked" && performance.now() - this.askedAt > SLOW_REFUSAL_MS;
      if (retry && (this.putOffBy || wasSlow)) this.pool.shun(link);
      this.putOffBy = retry ? link : undefined;
      this.notBefore = performance.now() + this.pool.pause(wasSlow ? SLOW_REFUSAL_MS : 0);
      if (!retry) reader.fail(new (message.ended ? Ended : Refused)(code, why, moved_to));
    } else if (message.op === "subscribed" && state === "asked") {
      this.state = "flowing";
      this.putOffBy = undefined;
      this.pool.handleService(link, "feed");
      reader.incarnation = message.incarnation ?? 0;
      reader.cluster = message.cluster ?? 0;
      reader.wanted ??= message.next;
      reader.first ||= reader.wanted;
      reader.confirm();
      this.skipTo(message.next);
    } else if (message.op === "gap" && state === "flowing") {
      if (message.withheld) reader.wanted = Math.max(reader.wanted!, message.next);
      else this.skipTo(message.next);
    } else if (message.op === "output" && state === "flowing") {
      const { op, n, stamp, data } = message;
      if (n === reader.wanted) this.deliver({ op, n, stamp, data }, n + 1);
      else if (n > reader.wanted!) this.withdraw();
    }
  }

  private skipTo(next: number): void {
    if (next > this.reader.wanted!) this.deliver({ op: "gap", next }, next);
  }

  /** If the reader is too far behind, stops the flow instead. The node keeps what the reader has not had. */
  private deliver(update: Update<unknown>, next: number): void {
    if (this.reader.isClosed || this.reader.unread.length === UNREAD_UPDATES) return this.withdraw();
    this.reader.unread.push(update);
    this.reader.wanted = next;
    this.reader.wake();
  }

  private withdraw(): void {
    this.link?.send(JSON.stringify({ op: "unsubscribe", context: this.context }));
    [this.state, this.link] = ["unasked", undefined];
  }
}
