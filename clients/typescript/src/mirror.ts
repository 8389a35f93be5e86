// Keeps a copy of a view, and its stamp, so that it can be asked for again from there on another node. Every request has
// an id of its own, so nothing that belongs to an earlier one can be mistaken for it.

import { Ended, LoomError, Refused } from "./errors.js";
import type { Link } from "./link.js";
import type { Pool } from "./pool.js";
import type { Change, MirrorMessage } from "./protocol.js";

/** A node says something about a new mirror within this time. */
const OVERDUE_MS = 10_000;
/** An event that has not shown in the copy by then may have changed nothing that it has. */
const SYNC_AFTER_MS = 50;
const MAX_ID = 2 ** 31 - 1;
/** A mirror ends after so many `moved_to` without an update. They may be a namesake's, and lead in a circle. */
const MAX_HOPS = 32;

/** The member of a view that `Keys` lead to, where `"*"` stands for any key. */
export type MemberAt<View, Keys> = Keys extends readonly [infer Key, ...infer Rest]
  ? unknown extends View
    ? unknown
    : MemberAt<NonNullable<View>[(Key extends "*" ? string : Key) & keyof NonNullable<View>], Rest>
  : View;

/**
 * A copy of a context's view, which is always exactly as the view was at one stamp, whichever nodes fail. If the context
 * changes owner, the mirror follows it.
 */
export interface Mirror<View> {
  /** Each update makes a new one, which shares what has not changed. Its objects have no prototype. */
  readonly view: View;
  /** The copy shows exactly the events that are stamped at or below this. */
  readonly stamp: string;
  /** Where the context is. */
  readonly context: string;
  /** Settles when the mirror is over: with the reason, or with nothing if it was closed. */
  readonly ended: Promise<LoomError | undefined>;
  /**
   * Has `listener` told of each member that fits `keys` and that an update has changed. `"*"` stands for any key. It runs
   * once the whole update has been applied, and only for real differences. Returns a function that ends this.
   */
  onChange<const Keys extends readonly string[]>(
    keys: Keys,
    listener: (now: MemberAt<View, Keys> | undefined, before: MemberAt<View, Keys> | undefined, keys: string[]) => void,
  ): () => void;
  /** Resolves once the copy reflects every event that was answered before this call. */
  sync(): Promise<void>;
  /** Gives a call's result once the copy reflects its event: `await room.reflect(session.call(…))`. */
  reflect<Result extends { stamp: string }>(call: Result | Promise<Result>): Promise<Result>;
  close(): void;
}

type Tree = Record<string, unknown>;
type Listener = (now: never, before: never, keys: string[]) => void;

interface Waiter {
  /** It is done once this `sync` has been answered, or the copy has this stamp. */
  sync: number;
  stamp?: string;
  resolve(): void;
  reject(error: Error): void;
}

/** The mirrors of one client. */
export class Mirrors {
  private readonly all = new Set<Copy<unknown>>();
  private readonly byId = new Map<number, Copy<unknown>>();
  private lastId = 0;

  constructor(readonly pool: Pool) {}

  async open<View>(context: string): Promise<Mirror<View>> {
    const copy = new Copy<View>(context, this);
    this.all.add(copy);
    const first = copy.await({ sync: 0 });
    copy.review();
    await first;
    return copy;
  }

  handleMessage(link: Link, message: MirrorMessage): void {
    this.byId.get(message.id)?.handleMessage(link, message);
  }

  review(): void {
    for (const copy of this.all) copy.review();
  }

  endAll(error: (hasBegun: boolean) => LoomError): void {
    for (const copy of this.all) copy.end(error(copy.stamp !== ""));
  }

  newId(copy: Copy<unknown>): number {
    this.lastId = (this.lastId % MAX_ID) + 1;
    this.byId.set(this.lastId, copy);
    return this.lastId;
  }

  forgetId(id: number): void {
    this.byId.delete(id);
  }

  forget(copy: Copy<unknown>): void {
    this.all.delete(copy);
  }
}

class Copy<View> implements Mirror<View> {
  view!: View;
  stamp = "";
  readonly ended: Promise<LoomError | undefined>;
  private announceEnd!: (error?: LoomError) => void;
  private error?: LoomError;
  /** The stamp to resume from. A copy from another path, or another caller's, is of no use for that. */
  private from?: { stamp: string; caller: string };
  private request?: { link: Link; id: number; caller: string; unansweredSince?: number; unfinished: Change[] };
  /** Known from the first update. It keeps the mirror from passing to another context that has come to the path. */
  private identity?: number;
  /** The id of the request that brought the stamp. */
  private stampedBy = 0;
  private hops = 0;
  private notBefore = 0;
  private lastSync = 0;
  private synced = 0;
  private readonly waiters = new Set<Waiter>();
  private readonly listeners = new Set<{ keys: readonly string[]; listener: Listener }>();

  constructor(
    public context: string,
    private readonly owner: Mirrors,
  ) {
    this.ended = new Promise((resolve) => (this.announceEnd = resolve));
  }

  onChange(keys: readonly string[], listener: Listener): () => void {
    const entry = { keys, listener };
    this.listeners.add(entry);
    return () => void this.listeners.delete(entry);
  }

  sync(): Promise<void> {
    return this.await({ sync: this.sendSync() });
  }

  async reflect<Result extends { stamp: string }>(call: Result | Promise<Result>): Promise<Result> {
    const result = await call;
    // Between connections, the copy may be another cluster's, as after a restore. Its stamp then says nothing.
    const isLive = this.request?.id === this.stampedBy && this.request.link.state === "open";
    if (isLive && this.stamp >= result.stamp) return result;
    const goal = { sync: Infinity, stamp: result.stamp };
    const timer = setTimeout(() => (goal.sync = this.sendSync()), SYNC_AFTER_MS);
    await this.await(goal).finally(() => clearTimeout(timer));
    return result;
  }

  close(): void {
    this.end();
  }

  await(goal: Pick<Waiter, "sync" | "stamp">): Promise<void> {
    if (this.error) return Promise.reject(this.error);
    return new Promise((resolve, reject) => this.waiters.add(Object.assign(goal, { resolve, reject })));
  }

  end(error?: LoomError): void {
    this.withdraw();
    this.owner.forget(this);
    this.error ??= error ?? new LoomError("closed", "the mirror is closed");
    for (const waiter of this.waiters) waiter.reject(this.error);
    this.waiters.clear();
    this.announceEnd(error);
  }

  /** Brings the mirror to its best node. */
  review(): void {
    const { pool } = this.owner;
    const { request } = this;
    const best = pool.linkForFeed(this.context);
    if (request && (request.link.state === "closed" || request.link !== best)) {
      this.withdraw();
    } else if (request && pool.waitedSince(request.unansweredSince ?? Infinity) > OVERDUE_MS) {
      this.withdraw();
      pool.suspect(request.link, "feed");
    }
    if (this.request || this.error || !best || performance.now() < this.notBefore) return;
    const id = this.owner.newId(this);
    const { caller } = best;
    const from = this.from?.caller === caller ? this.from.stamp : undefined;
    this.request = { link: best, id, caller, unansweredSince: performance.now(), unfinished: [] };
    best.send(JSON.stringify({ op: "mirror", id, context: this.context, from, identity: this.identity }));
    if (this.synced < this.lastSync) this.sendSync();
  }

  handleMessage(link: Link, message: MirrorMessage): void {
    const { request } = this;
    if (request?.link !== link) return;
    if (message.op === "update") {
      if (request.unansweredSince !== undefined) this.owner.pool.handleService(link, "feed");
      request.unansweredSince = undefined;
      for (const change of message.changes) request.unfinished.push(change);
      if (!message.stamp) return;
      this.identity ??= message.identity;
      this.hops = 0;
      this.stampedBy = request.id;
      this.from = request.caller === link.caller ? { stamp: message.stamp, caller: link.caller } : undefined;
      this.apply(request.unfinished.splice(0), message.stamp, message.synced ?? 0);
      return;
    }
    this.owner.forgetId(request.id);
    this.request = undefined;
    const { retry, after_ms, code, message: why, moved_to } = message.error;
    if (retry) {
      // One error alone is not worth a second connection to the only address.
      const isRepeated = this.notBefore > 0 && performance.now() - this.notBefore < OVERDUE_MS;
      if (isRepeated || this.owner.pool.knowsSeveral()) this.owner.pool.shun(link);
      this.notBefore = performance.now() + Math.max(after_ms ?? 0, this.owner.pool.pause(0));
    } else if (moved_to && this.stamp && this.hops < MAX_HOPS) {
      this.hops++;
      this.context = moved_to;
      this.from = undefined;
      this.review();
    } else {
      this.end(new (this.stamp ? Ended : Refused)(code, why, moved_to));
    }
  }

  private apply(changes: Change[], stamp: string, synced: number): void {
    const before = this.view;
    this.view = changed(before, changes) as View;
    this.stamp = stamp;
    this.synced = Math.max(this.synced, synced);
    for (const waiter of this.waiters) {
      if (waiter.sync > this.synced && (waiter.stamp === undefined || waiter.stamp > stamp)) continue;
      this.waiters.delete(waiter);
      waiter.resolve();
    }
    for (const { keys, listener } of [...this.listeners]) {
      compare(this.view, before, keys, [], (now, before, keys) => {
        try {
          listener(now as never, before as never, keys);
        } catch (error) {
          // It is reported as uncaught, and upsets neither the other listeners nor the connection.
          queueMicrotask(() => {
            throw error;
          });
        }
      });
    }
  }

  private sendSync(): number {
    this.lastSync++;
    this.request?.link.send(JSON.stringify({ op: "sync", id: this.request.id, n: this.lastSync }));
    return this.lastSync;
  }

  private withdraw(): void {
    if (!this.request) return;
    this.request.link.send(JSON.stringify({ op: "unmirror", id: this.request.id }));
    this.owner.forgetId(this.request.id);
    this.request = undefined;
  }
}

/** A view with the changes made. The one that is given stays as it was. */
export function changed(view: unknown, changes: Change[]): unknown {
  const copies = new Set<unknown>();
  const writable = (object: unknown): Tree => {
    if (copies.has(object)) return object as Tree;
    const copy = Object.assign(Object.create(null), object);
    copies.add(copy);
    return copy;
  };
  for (const change of changes) {
    const [keys, value] = change;
    if (keys.length === 0) {
      view = withoutPrototypes(value);
      continue;
    }
    let parent = (view = writable(view));
    for (const key of keys.slice(0, -1)) parent = parent[key] = writable(parent[key]);
    if (change.length > 1) parent[keys.at(-1)!] = withoutPrototypes(value);
    else delete parent[keys.at(-1)!];
  }
  return view;
}

/** `__proto__` and `constructor` are names like any other. */
function withoutPrototypes(value: unknown): unknown {
  if (!isObject(value)) return value;
  for (const member of Object.values(value)) withoutPrototypes(member);
  return Array.isArray(value) ? value : Object.setPrototypeOf(value, null);
}

function isObject(value: unknown): value is Tree {
  return typeof value === "object" && value !== null;
}

function member(value: unknown, key: string): unknown {
  return isObject(value) ? value[key] : undefined;
}

function keysOfBoth(one: unknown, other: unknown): Set<string> {
  return new Set([one, other].filter(isObject).flatMap((object) => Object.keys(object)));
}

function isEqual(one: unknown, other: unknown): boolean {
  if (one === other || !isObject(one) || !isObject(other)) return one === other;
  if (Array.isArray(one) !== Array.isArray(other)) return false;
  return [...keysOfBoth(one, other)].every((key) => isEqual(one[key], other[key]));
}

/** Tells of each member that fits `pattern`, and differs. */
function compare(
  now: unknown,
  before: unknown,
  pattern: readonly string[],
  keys: string[],
  tell: (now: unknown, before: unknown, keys: string[]) => void,
): void {
  if (now === before) return;
  const wanted = pattern[keys.length];
  if (wanted === undefined) {
    if (!isEqual(now, before)) tell(now, before, keys);
    return;
  }
  for (const key of wanted === "*" ? keysOfBoth(now, before) : [wanted]) {
    compare(member(now, key), member(before, key), pattern, [...keys, key], tell);
  }
}
