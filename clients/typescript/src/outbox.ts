// The client's half of the protocol's "Order" rule: one session's unanswered calls, and the connection that they use.
// It changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.

import { LoomError } from "./errors.js";
import type { Link } from "./link.js";
import type { Pool } from "./pool.js";
import type { Reply } from "./protocol.js";

/** The most unanswered calls that a session holds. A further one fails with `backlog`. */
const MAX_OPEN_CALLS = 4096;
/** Only this many are on the wire. The rest wait their turn, unsent. */
const WINDOW = 256;
/** The wait before sending again doubles from the first to the last of these, unless the node asks for longer. */
const FIRST_WAIT_MS = 10;
const LONGEST_WAIT_MS = 200;
/** After retryable errors and nothing else for this long, the session tries another node. */
const PATIENCE_MS = 2000;
/** A node answers every call within 5 s. After this long the call is taken as lost. */
const OVERDUE_MS = 6000;

interface OpenCall {
  seq: number;
  /** Chosen when the call is first sent. */
  at?: number;
  to: string;
  /** The other fields as JSON, so that the caller's later changes to its arguments can't alter a repeat. */
  fields: string;
  resolve(reply: Reply): void;
  reject(error: Error): void;
}

export class Outbox {
  /** Being random, no name is ever used twice. */
  readonly name = btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(12))));
  /** In `seq` order. */
  private open: OpenCall[] = [];
  private latestSeq = 0;
  /** How many of `open`, from the front, have been sent since the last retryable error or new connection. */
  private sent = 0;
  /** Rounds of sending again since the last outcome. */
  private setbacks = 0;
  /** While this runs nothing is sent, since the node would refuse it. */
  private wait?: ReturnType<typeof setTimeout>;
  private link?: Link;
  /** When it last had an outcome, became busy or changed connection. */
  private progressAt = 0;

  /** It is in `busy` only while it has open calls, so that an idle session can be garbage. */
  constructor(
    private readonly pool: Pool,
    private readonly busy: Map<string, Outbox>,
  ) {}

  /** Queues an event at once. The reply is never a retryable error. */
  push(to: string, fields: string): Promise<Reply> {
    if (this.open.length === MAX_OPEN_CALLS) throw new LoomError("backlog", "too many calls are unanswered");
    if (this.open.length === 0) {
      this.use(this.pool.route(to) ?? this.pool.ifSound(this.link));
      this.busy.set(this.name, this);
    }
    return new Promise((resolve, reject) => {
      this.open.push({ seq: ++this.latestSeq, to, fields, resolve, reject });
      this.send();
    });
  }

  handleReply(link: Link, reply: Reply): void {
    const index = this.open.findIndex((call) => call.seq === reply.seq);
    const call = this.open[index];
    // An error speaks only of one copy of a call, and the copy that counts is on the session's connection.
    if (call?.at === undefined || (reply.error && link !== this.link)) return;
    if (reply.via) this.pool.handleVia(reply.via, reply.error ? undefined : call.to);
    if (reply.error?.retry) return this.resendLater(link, reply.error.after_ms ?? 0, reply.error.code);
    this.open.splice(index, 1);
    if (index < this.sent) this.sent--;
    this.setbacks = 0;
    this.progressAt = performance.now();
    if (this.open.length === 0) {
      this.use(this.link);
      this.busy.delete(this.name);
    }
    this.send();
    call.resolve(reply);
  }

  /** Leaves a connection that has closed, or that gives no answer of any kind. */
  review(): void {
    if (this.link?.state === "closed") {
      this.use(undefined);
    } else if (this.link && !this.wait && performance.now() - this.progressAt > OVERDUE_MS) {
      this.pool.suspect(this.link);
      this.use(undefined);
    }
    this.send();
  }

  abandon(error: Error): void {
    this.use(undefined);
    for (const call of this.open.splice(0)) call.reject(error);
  }

  /** One error usually brings others for the calls behind it, and those share the wait. */
  private resendLater(link: Link, afterMs: number, code: string): void {
    if (this.wait) return;
    // The node is keeping the session's place in a line, which no other node would shorten.
    if (code === "overloaded") this.progressAt = performance.now() + afterMs;
    this.sent = 0;
    const resend = () => {
      this.wait = undefined;
      if (performance.now() - this.progressAt > PATIENCE_MS) {
        this.pool.suspect(link);
        if (this.pool.home !== link) this.use(undefined);
      }
      this.send();
    };
    this.wait = setTimeout(resend, Math.max(afterMs, Math.min(FIRST_WAIT_MS * 2 ** this.setbacks++, LONGEST_WAIT_MS)));
  }

  /** Starts afresh on a connection: whatever is unanswered will be sent there, lowest first. */
  private use(link: Link | undefined): void {
    clearTimeout(this.wait);
    this.wait = undefined;
    this.link = link;
    this.sent = 0;
    this.progressAt = performance.now();
  }

  private send(): void {
    if (!this.link) this.use(this.pool.home);
    while (this.link && !this.wait && this.sent < Math.min(this.open.length, WINDOW)) {
      const call = this.open[this.sent++]!;
      call.at ??= this.pool.clock.now();
      const id = `"client":"${this.name}","seq":${call.seq},"at":${call.at},"ack":${this.open[0]!.seq - 1}`;
      this.link.sendCall(`{"op":"call",${id},"to":"${call.to}",${call.fields}}`);
    }
  }
}
