// Attending a context. A visit is begun and ended by events, and kept in between by a subscription to its address.

import { LoomError, Rejected } from "./errors.js";
import type { AnyApplication } from "./schema.js";
import type { Committed, Session } from "./session.js";
import type { Subscription } from "./subscription.js";

/** The wait before a subscription is asked for again, if it has ended though its visit goes on. */
const PAUSE_MS = 50;

const pause = (): Promise<void> => new Promise((wake) => setTimeout(wake, PAUSE_MS));

type Subscribe = (address: string) => Promise<Subscription<unknown>>;

/** A stay at a context. It outlasts reconnections, moves and failovers, and follows its context to a new owner. */
export class Visit {
  /** Why it is over: `left`, `lapsed`, the reason of a dismissal, or an error's code such as `no_such_context`. */
  readonly ended: Promise<string>;
  private isLeaving = false;

  /** @internal */
  constructor(
    /** The id that handlers see. */
    readonly id: string,
    private context: string,
    private readonly session: Session<AnyApplication>,
    subscribe: Subscribe,
  ) {
    this.ended = this.keep(subscribe).catch((error: unknown) => {
      if (error instanceof LoomError) return error.code;
      throw error;
    });
  }

  /** Ends it at once. If the client is just closed, the visit ends only after its grace. */
  async leave(): Promise<void> {
    this.isLeaving = true;
    await this.call("loom.leave").catch((error: unknown) => {
      if (!(error instanceof LoomError && error.code === "no_such_context")) throw error;
    });
  }

  private async keep(subscribe: Subscribe): Promise<string> {
    for (;;) {
      // Whatever ends the subscription, the query tells what that means for the visit.
      await Promise.allSettled([subscribe(this.address()).then((subscription) => subscription.next())]);
      if (this.isLeaving) return "left";
      const { value, path } = await this.call("loom.visit");
      const { ended } = value as { ended: string | null };
      if (ended !== null) return this.isLeaving ? "left" : ended;
      this.context = path;
      await pause();
    }
  }

  /** Goes after the context, however often that has changed owner. */
  private async call(event: string): Promise<Committed<unknown> & { path: string }> {
    let context = this.context;
    for (;;) {
      try {
        return await this.session.callFollowing(context, event, { visit: this.id });
      } catch (error) {
        if (!(error instanceof Rejected) || !error.movedTo) throw error;
        context = error.movedTo;
      }
      await pause();
    }
  }

  private address(): string {
    return `${this.context === "/" ? "" : this.context}/loom.visit:${this.id}`;
  }
}
