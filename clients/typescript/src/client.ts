import { type Batch, consume } from "./consumer.js";
import { Ended, LoomError, Refused } from "./errors.js";
import type { Link } from "./link.js";
import { type Mirror, Mirrors } from "./mirror.js";
import type { Options } from "./options.js";
import { Outbox } from "./outbox.js";
import { Pool } from "./pool.js";
import { type NodeMessage, isPath } from "./protocol.js";
import type { AnyApplication, Application, ArgsOf, FeedsOf, OutputOf, ViewOf } from "./schema.js";
import { Session } from "./session.js";
import { Reader, type Subscription, Watch } from "./subscription.js";
import { Visit } from "./visit.js";

/**
 * Connections to a cluster, shared by any number of sessions and subscriptions. It reconnects, sends unanswered calls
 * again in order and resumes subscriptions, so a failing node costs its user time and nothing else.
 *
 * `A` is the interface that `loom generate typescript` writes.
 */
export class Client<A extends Application<A> = AnyApplication> {
  private readonly pool: Pool;
  /** The sessions that have open calls, by name. */
  private readonly busy = new Map<string, Outbox>();
  private readonly watches = new Map<string, Watch>();
  private readonly mirrors: Mirrors;
  private closed?: LoomError;
  private onReview?: () => void;

  /**
   * Waits for the first connection. Fails if every address does: with `unauthorized` if a node has refused the token,
   * and else with `unreachable`. After the first connection, the client keeps dialling.
   */
  static connect<A extends Application<A> = AnyApplication>(options: Options): Promise<Client<A>> {
    return new Promise((resolve, reject) => {
      const client = new Client<A>(options);
      client.onReview = () => {
        const failure = client.pool.failure();
        if (client.pool.home) {
          client.onReview = undefined;
          resolve(client);
        } else if (failure) {
          client.close();
          reject(failure);
        }
      };
    });
  }

  /** Returns at once, and connects whenever it can. Calls wait until then. */
  constructor(options: Options) {
    if (options.addresses.length === 0) throw new TypeError("`addresses` is empty");
    this.pool = new Pool(options, {
      handleMessage: (link, message) => this.handleMessage(link, message),
      review: () => this.review(),
    });
    this.mirrors = new Mirrors(this.pool);
  }

  /** A new sender of events, with an order of its own. It costs no message, and needs no closing. */
  session(): Session<A> {
    return this.sessionOf<A>();
  }

  /** Begins a visit to a context. `args` are those of its `#[on_join]` method, which may refuse. */
  async attend<Path extends string>(context: Path, args: ArgsOf<A, Path, "loom.attend">): Promise<Visit> {
    const session = this.sessionOf<AnyApplication>();
    const { value, path } = await session.callFollowing<string, string>(context, "loom.attend", args);
    return new Visit((value as { visit: string }).visit, path, session, (address) => this.subscribe(address));
  }

  /**
   * Reads a feed from where `consumer` last acknowledged, and gets each record at least once. That takes the token of a
   * server or an operator.
   */
  feed<Name extends keyof FeedsOf<A> & string>(
    name: Name,
    consumer: string,
  ): AsyncGenerator<Batch<FeedsOf<A>[Name]>, never> {
    return consume(this.sessionOf(), name, consumer);
  }

  private sessionOf<Events>(): Session<Events> {
    const outbox = new Outbox(this.pool, this.busy);
    return new Session((...call) => (this.closed ? Promise.reject(this.closed) : outbox.push(...call)));
  }

  /**
   * Subscribes to a context's outputs, from the one numbered `from`, or else from now on. It returns once a node has
   * confirmed, so the outputs of every event sent after that will be seen.
   */
  async subscribe<Path extends string>(context: Path, from?: number): Promise<Subscription<OutputOf<A, Path>>> {
    if (this.closed) throw this.closed;
    if (!isPath(context)) throw new Refused("bad_request", `${JSON.stringify(context)} is not a path`);
    if (!Number.isSafeInteger(from ?? 0)) throw new Refused("bad_request", "`from` is not a whole number");
    const earlier = this.watches.get(context);
    if (earlier && !earlier.reader.isClosed) throw new LoomError("already_subscribed", `${context} has a reader`);
    const reader = new Reader<OutputOf<A, Path>>(from === undefined ? from : Math.max(from, 1));
    const watch = earlier ?? new Watch(context, reader, this.pool);
    watch.replaceReader(reader);
    this.watches.set(context, watch);
    watch.review();
    await reader.confirmed;
    return reader;
  }

  /** Mirrors a context's view. It returns with a copy that reflects every event which was answered before. */
  async mirror<Path extends string>(context: Path): Promise<Mirror<ViewOf<A, Path>>> {
    if (this.closed) throw this.closed;
    return this.mirrors.open(context);
  }

  /** The cluster's time, in Unix ms. */
  time(): number {
    return this.pool.clock.now();
  }

  /** Ends all connections. Subscriptions and unanswered calls fail with `closed`; the calls may yet take effect. */
  close(): void {
    this.closed = new LoomError("closed", "the client is closed");
    this.pool.close();
    for (const outbox of this.busy.values()) outbox.abandon(this.closed);
    for (const { reader } of this.watches.values()) if (!reader.isClosed) reader.fail(this.closed);
    this.mirrors.endAll(() => this.closed!);
    this.watches.clear();
  }

  private handleMessage(link: Link, message: NodeMessage): void {
    if (message.op === "reply") this.busy.get(message.client)?.handleReply(link, message);
    else if (message.op === "via") this.pool.handleFeedVia(message.via ?? link.address, message.context);
    else if ("id" in message) this.mirrors.handleMessage(link, message);
    else if ("context" in message && message.context) this.watches.get(message.context)?.handleMessage(link, message);
  }

  /** The client goes on dialling, since the fault may be a node's. */
  private refuseAll(): void {
    const why = "the nodes refuse the token, and an earlier copy of a call may have taken effect";
    const error = (hasBegun: boolean) => new (hasBegun ? Ended : Refused)("unauthorized", why);
    for (const outbox of this.busy.values()) outbox.abandon(error(false));
    for (const { reader } of this.watches.values()) if (!reader.isClosed) reader.fail(error(reader.first > 0));
    this.mirrors.endAll(error);
  }

  private review(): void {
    if (this.pool.isLockedOut()) this.refuseAll();
    for (const outbox of this.busy.values()) outbox.review();
    for (const [context, watch] of this.watches) if (!watch.review()) this.watches.delete(context);
    this.mirrors.review();
    this.onReview?.();
  }
}
