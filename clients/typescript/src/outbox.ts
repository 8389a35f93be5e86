// The client's half of the protocol's rules on order and overload: one session's unanswered calls, and their connection.
// It changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.

import { LoomError, Refused, givenUp } from "./errors.js";
import type { Link } from "./link.js";
import type { Pool } from "./pool.js";
import type { CallError, Reply } from "./protocol.js";

/** The most unanswered calls that a session holds. A further one fails with `backlog`. */
export const MAX_OPEN_CALLS = 4096;
/** A session's window until a node tells it another, and the widest that it uses. Further calls wait, unsent. */
const WIDEST_WINDOW = 256;
/** A timer can't be set for longer. */
export const MAX_TIMER_MS = 2 ** 31 - 1;
/** The wait before sending again doubles from the first to the last of these, unless the node asks for longer. */
const FIRST_WAIT_MS = 10;
const MAX_WAIT_MS = 200;
/** After retryable errors and nothing else for this long, the session tries another node. */
const PATIENCE_MS = 2000;
/** A node answers every call within 5 s. After this long the call is taken as lost. */
const OVERDUE_MS = 6000;
/** A session that is stranded tells the pool so this often, since its node may hold a call for seconds. */
const REMINDER_MS = 500;
/** A correction of the clock by less than this may be the network's delay. */
const CLOCK_SLACK_MS = 1000;

interface OpenCall {
  /** Chosen when the call is first sent, so giving up an unsent one leaves no hole. */
  id?: { seq: number; at: number };
  /** The copies that were sent and not declined. While there is none, the event has certainly not been applied. */
  copies: number;
  deadline: number;
  /** Runs until the deadline, or until the call is first sent. */
  timer?: ReturnType<typeof setTimeout>;
  to: string;
  /** The other fields as JSON, so that the caller's later changes to its arguments can't alter a repeat. */
  fields: string;
  resolve(reply: Reply): void;
  reject(error: Error): void;
}

export class Outbox {
  /** Being random, no name is ever used twice. */
  readonly name = btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(12))));
  /** In `seq` order, with the unsent ones last. */
  private open: OpenCall[] = [];
  private latestSeq = 0;
  /** How many of `open`, from the front, have been sent since the last retryable error or new connection. */
  private sent = 0;
  /** Rounds of sending again since the last outcome. */
  private setbacks = 0;
  /** When it last told the pool that its patience had run out, if it has found no sound link since. */
  private strandedAt?: number;
  /** While this runs nothing is sent, since the node would refuse it. */
  private wait?: ReturnType<typeof setTimeout>;
  /** Nothing is sent before this, on any connection, since a call was declined. */
  private pausedUntil = 0;
  private window = WIDEST_WINDOW;
  private link?: Link;
  /** The subject and role under which it last sent. Its event ids are that caller's. */
  private caller?: string;
  /** When it last sent a call while it had none in flight. */
  private sentAt = 0;
  private readonly resume = () => this.send();
  /** When it last had an outcome, became busy or changed connection. */
  private progressAt = 0;

  /** It is in `busy` only while it has open calls, so that an idle session can be garbage. */
  constructor(
    private readonly pool: Pool,
    private readonly busy: Map<string, Outbox>,
  ) {}

  /** Queues an event at once. The reply is never a retryable error. */
  push(to: string, fields: string, deadlineMs = Infinity): Promise<Reply> {
    if (this.open.length === MAX_OPEN_CALLS) throw new LoomError("backlog", "too many calls are unanswered");
    if (this.open.length === 0) {
      this.use(this.pool.route(to) ?? this.pool.ifSound(this.link));
      this.busy.set(this.name, this);
    }
    return new Promise((resolve, reject) => {
      const call: OpenCall = { copies: 0, deadline: performance.now() + deadlineMs, to, fields, resolve, reject };
      this.open.push(call);
      this.send();
      // Sending may have failed it, with all the others.
      const isHeld = !call.id && this.open.at(-1) === call;
      if (isHeld && deadlineMs <= MAX_TIMER_MS) call.timer = setTimeout(() => this.giveUp(call), deadlineMs);
    });
  }

  handleReply(link: Link, reply: Reply): void {
    const call = this.open.find((call) => call.id?.seq === reply.seq);
    // An error speaks only of one copy of a call, and the copy that counts is on the session's connection.
    if (!call || (reply.error && link !== this.link)) return;
    if (!reply.error?.retry) this.pool.handleService(link, "call");
    if (reply.via) this.pool.handleVia(reply.via, reply.error ? undefined : call.to);
    if (reply.window && link === this.link) this.window = Math.min(reply.window, WIDEST_WINDOW);
    if (reply.error?.early && this.isMisdated(call)) {
      const message = "the call was dated by a wrong clock, and an earlier copy of it may have taken effect";
      reply.error = { code: "expired", message, retry: false };
    }
    if (reply.error?.retry) return this.handleRetryable(link, call, reply.error);
    if (reply.error && call.copies === 1) reply.error.taken = false;
    this.remove(call);
    this.setbacks = 0;
    this.strandedAt = undefined;
    this.progressAt = performance.now();
    this.send();
    call.resolve(reply);
  }

  /** Leaves a connection that has closed, or that gives no answer of any kind. */
  review(): void {
    if (this.link && this.link.state !== "open") {
      this.use(undefined);
    } else if (
      this.link &&
      this.sent > 0 &&
      this.pool.waitedSince(Math.max(this.progressAt, this.sentAt)) > OVERDUE_MS
    ) {
      this.pool.suspect(this.link, "call");
      this.use(undefined);
    } else if (this.link && this.strandedAt !== undefined) {
      if (performance.now() - this.strandedAt > REMINDER_MS) this.strand(this.link);
      if (!this.pool.ifSound(this.link) && this.pool.ifSound(this.pool.home)) this.use(undefined);
    }
    this.send();
  }

  private strand(link: Link): void {
    this.strandedAt = performance.now();
    this.pool.suspect(link, "call");
  }

  abandon(error: Error): void {
    this.use(undefined);
    this.busy.delete(this.name);
    for (const call of this.open.splice(0)) {
      clearTimeout(call.timer);
      call.reject(error);
    }
  }

  /**
   * A call's `at` never changes, so one that a wrong clock has dated would hold up its session until that time came.
   * It goes only once it is the oldest, so that the next `ack` covers it.
   */
  private isMisdated(call: OpenCall): boolean {
    return call === this.open[0] && call.id!.at > this.pool.clock.now() + CLOCK_SLACK_MS;
  }

  private remove(call: OpenCall): void {
    const index = this.open.indexOf(call);
    this.open.splice(index, 1);
    if (index < this.sent) this.sent--;
    if (this.open.length === 0) {
      this.use(this.link);
      this.busy.delete(this.name);
    }
  }

  private giveUp(call: OpenCall): void {
    this.remove(call);
    call.reject(givenUp());
  }

  private handleRetryable(link: Link, call: OpenCall, error: CallError): void {
    if (error.taken === false) {
      call.copies--;
      this.pausedUntil = Math.max(this.pausedUntil, performance.now() + (error.after_ms ?? 0));
    }
    this.resendLater(link, error.after_ms ?? 0, error.code);
    this.send();
  }

  /** One error usually brings others for the calls behind it, and those share the wait. */
  private resendLater(link: Link, afterMs: number, code: string): void {
    if (this.wait) return;
    // No other node would shorten the wait for an overloaded shard.
    if (code === "overloaded") [this.progressAt, this.strandedAt] = [performance.now() + afterMs, undefined];
    this.sent = 0;
    const resend = () => {
      this.wait = undefined;
      if (performance.now() - this.progressAt > PATIENCE_MS) {
        this.strand(link);
        if (this.pool.home !== link) this.use(undefined);
      }
      this.send();
    };
    const pauseMs = this.pool.pause(Math.min(FIRST_WAIT_MS * 2 ** this.setbacks++, MAX_WAIT_MS));
    this.wait = setTimeout(resend, Math.max(afterMs, pauseMs));
  }

  /** Starts afresh on a connection: whatever is unanswered will be sent there, lowest first. */
  private use(link: Link | undefined): void {
    clearTimeout(this.wait);
    this.wait = undefined;
    this.link = link;
    if (this.open.length === 0 || this.pool.ifSound(link)) this.strandedAt = undefined;
    this.sent = 0;
    this.progressAt = performance.now();
  }

  private send(): void {
    this.pool.noticeWaking();
    const now = performance.now();
    // A declined call goes only once it is the oldest, so that the next `ack` covers it.
    const isLate = (call?: OpenCall) =>
      call?.id && call.copies === 0 && call.deadline < Math.max(now, this.pausedUntil);
    while (isLate(this.open[0])) this.giveUp(this.open[0]!);
    if (this.open.length === 0) return;
    if (!this.link) this.use(this.pool.home);
    if (this.link && !this.wait && now < this.pausedUntil) {
      this.resendLater(this.link, Math.ceil(this.pausedUntil - now), "overloaded");
    }
    while (this.link && !this.wait && this.sent < Math.min(this.open.length, this.window)) {
      // Under another caller a call would be a new event. Those behind it could overtake it, so they fail too.
      if (this.caller !== this.link.caller && this.open.some((call) => call.copies > 0)) {
        return this.abandon(
          new Refused(
            "unauthorized",
            "the token is now another caller's, and an earlier copy of the call may have taken effect",
          ),
        );
      }
      this.caller = this.link.caller;
      if (!this.link.hasRoom(this.resume, this.open[this.sent]!.copies > 0)) return;
      if (this.sent === 0) this.sentAt = now;
      const call = this.open[this.sent++]!;
      clearTimeout(call.timer);
      call.id ??= { seq: ++this.latestSeq, at: this.pool.clock.now() };
      call.copies++;
      const id = `"client":"${this.name}","seq":${call.id.seq},"at":${call.id.at},"ack":${this.open[0]!.id!.seq - 1}`;
      this.link.sendCall(`{"op":"call",${id},"to":"${call.to}",${call.fields}}`);
    }
  }
}
