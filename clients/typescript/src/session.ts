import { Refused, Rejected, givenUp } from "./errors.js";
import { stringify } from "./json.js";
import { Whereabouts, isNamed } from "./named.js";
import { MAX_CALL_BYTES, type Reply, isPath } from "./protocol.js";
import type { AnyApplication, ArgsOf, EventName, ResultOf } from "./schema.js";
import { Turns } from "./turns.js";

/** How many times `callFollowing` goes on to a new path. */
const MAX_HOPS = 8;
/** How often `find` asks the directory, while its hints lead to a context that keeps moving. */
const MAX_SEARCHES = 4;

/** The result of an event that committed. */
export interface Committed<Result> {
  /** What its handler returned. */
  value: Result;
  /** The event's place in the order. */
  stamp: string;
}

/**
 * Sends events, each of which takes effect at most once, in the order that they were sent: what the protocol calls a
 * `client`. There is no need to await one call before making the next.
 *
 * A call is repeated until it has an outcome, so that later ones never pass it. To stop waiting, race it with a timer.
 */
export class Session<A> {
  /** @internal */
  constructor(
    private readonly push: (to: string, fields: string, deadlineMs?: number) => Promise<Reply>,
    private readonly whereabouts: Whereabouts = new Whereabouts(),
    private readonly deadlineMs: number = Infinity,
    private readonly turns: Turns = new Turns(),
    /** When the time of the call ends whose later steps this sends. */
    private readonly until: number = Infinity,
  ) {}

  /**
   * The same session, but a call fails with `given_up` if no node has taken it so long after it was made. Such an event
   * was not applied, and never will be.
   *
   * An overloaded cluster has its clients hold calls back, and recovers sooner if they drop those that have lost their
   * point: a step in a game after a second, say, but not a purchase. A call that a node may have taken is never given
   * up, so this does not bound the wait for an outcome.
   */
  withDeadline(ms: number): Session<A> {
    return new Session(this.push, this.whereabouts, ms, this.turns);
  }

  /** For the later steps of a call that is made now. They share its deadline. */
  private forLaterSteps(turns: Turns = this.turns): Session<A> {
    return new Session(this.push, this.whereabouts, Infinity, turns, performance.now() + this.leftMs());
  }

  private leftMs(): number {
    return Math.min(this.deadlineMs, this.until - performance.now());
  }

  /**
   * Sends an event. Throws `Rejected` if it changed nothing, and `Refused` for a final error.
   *
   * `to` is a path, or `kind:name` for a findable context wherever it is now. The session's later calls wait until a
   * call by name has its outcome.
   */
  async call<Path extends string, Name extends EventName<A, Path>>(
    to: Path,
    event: Name,
    args: ArgsOf<A, Path, Name>,
  ): Promise<Committed<ResultOf<A, Path, Name>>> {
    return this.send(to, encode(event, args));
  }

  private async send<Result>(to: string, fields: string): Promise<Committed<Result>> {
    if (this.turns.isHeld || isNamed(to)) {
      const steps = this.forLaterSteps(new Turns());
      const byName = (): Promise<Committed<Result>> =>
        this.whereabouts.call(to, steps.find.bind(steps), (path) => steps.follow<Result>(path, fields));
      const start = (): Promise<Committed<Result>> => (isNamed(to) ? this.turns.hold(byName) : steps.send(to, fields));
      return this.turns.isHeld ? this.turns.wait(this.leftMs(), start) : start();
    }
    if (performance.now() > this.until) throw givenUp();
    if (!isPath(to)) throw new Refused("bad_request", `${JSON.stringify(to)} is not a path`);
    // A node may close the connection over a huge frame, and then the call would be repeated for ever.
    if (fields.length * 3 > MAX_CALL_BYTES && new TextEncoder().encode(fields).length > MAX_CALL_BYTES) {
      throw new Refused("too_large", "the call is over 1 MiB");
    }
    const { stamp, ok, rejected, error } = await this.push(to, fields, this.leftMs());
    if (error) throw Object.assign(new Refused(error.code, error.message), { wasOnlyCopy: error.taken === false });
    if (rejected) throw new Rejected(rejected.code, rejected.message, stamp!, rejected.moved_to, rejected.fields);
    return { value: ok as Result, stamp: stamp! };
  }

  /**
   * Like `call`, but if the target has changed owner, sends a new event to where it went, and tells where that was.
   * That event takes its turn after whatever the session has sent meanwhile.
   */
  async callFollowing<Path extends string, Name extends EventName<A, Path>>(
    to: Path,
    event: Name,
    args: ArgsOf<A, Path, Name>,
  ): Promise<Committed<ResultOf<A, Path, Name>> & { path: string }> {
    return this.follow(to, encode(event, args));
  }

  private async follow<Result>(to: string, fields: string): Promise<Committed<Result> & { path: string }> {
    const later = this.forLaterSteps();
    for (let [hops, target] = [0, to]; ; hops++) {
      try {
        return { path: to, ...(await (hops === 0 ? this : later).send<Result>(target, fields)) };
      } catch (error) {
        if (!(error instanceof Rejected) || !error.movedTo || hops === MAX_HOPS) throw error;
        to = error.movedTo;
        // That target also names the context, so that the call reaches no namesake.
        target = typeof error.fields.follow === "string" ? error.fields.follow : to;
      }
    }
  }

  /**
   * The present path of the context `kind:name`, whose type must be `findable`. If several have that name, any one.
   *
   * The context was at the returned path at some moment during this call. One that was created a moment ago may not be
   * found yet, since no event waits for the directory of names. For one that changes owner faster than it can be
   * followed, it throws the last `Rejected`, with its `movedTo`.
   */
  async find(kind: string, name: string): Promise<string | undefined> {
    // Loom's own events are in no application's schema.
    const untyped = new Session<AnyApplication>(this.push, this.whereabouts, this.deadlineMs, this.turns, this.until);
    let lastHints = "";
    let outrun: Rejected | undefined;
    for (let searches = 0; searches < MAX_SEARCHES; searches++) {
      const { paths } = (await untyped.call("/", "loom.find", { kind, name })).value as { paths: string[] };
      outrun = undefined;
      for (const hint of paths) {
        try {
          return (await untyped.callFollowing(hint, "loom.here", {})).path;
        } catch (error) {
          if (!(error instanceof Rejected)) throw error;
          if (error.movedTo) outrun = error;
        }
      }
      if (paths.join() === lastHints && !outrun) break;
      lastHints = paths.join();
    }
    if (outrun) throw outrun;
    return undefined;
  }
}

/** A call is encoded once, when it is made, since its caller may change the arguments before it is sent. */
function encode(event: string, args: unknown): string {
  try {
    return stringify({ event, args }).slice(1, -1);
  } catch (fault) {
    throw new Refused("bad_request", `the arguments can't be encoded: ${fault}`);
  }
}
