// Whether a client should leave a node that answers, but does not serve it.
//
// That node may be cut off, so the client *roams* from one node to the next. But if the whole cluster is in trouble, all
// clients do so at once. Every node then has to reach every shard, which can keep the cluster down. So a client that has
// found no better node in the time that any failover takes goes back to its *base*, the node that served it last, and
// stays there for a while.

/**
 * For how long a client roams after its first setback. With the patience before that, it is about the longest wait for
 * a failover.
 */
const FIRST_ROAM_MS = 7000;
/** After each stay it roams for this long, which is enough to try one node. */
const LATER_ROAM_MS = 1500;
/** A stay lasts for between these. If the trouble ends as it begins, the client is at another node within 10 s. */
const MIN_STAY_MS = 6000;
const MAX_STAY_MS = 8000;
/** During a stay, the pause after a retryable error is up to this long. */
const PAUSE_DURING_STAY_MS = 1000;
/** Whatever still waits has a setback sooner than this. Without one, nothing waits any more. */
const FORGET_AFTER_MS = 15_000;

export type Errand = "call" | "feed";

/** A client's setbacks since it was last served. */
export class Roaming {
  private lastSetback = -Infinity;
  /** Whether any of the setbacks was a call's. Feeds alone must not keep a call at a node. */
  private hasCalls = false;
  private hasReturned = false;
  private isProlonged = false;
  private roamUntil?: number;
  private stayUntil = 0;

  /** A call has had its outcome, or a feed has begun. */
  handleService(errand: Errand): void {
    if (errand === "call" || !this.hasCalls) this.begin(false);
  }

  /** The client has run out of patience with its node. */
  handleSetback(errand: Errand): "leave" | "return" | "stay" {
    const [now, isCall] = [performance.now(), errand === "call"];
    if (now - this.lastSetback > FORGET_AFTER_MS || (isCall && !this.hasCalls)) this.begin(isCall);
    this.lastSetback = now;
    if (this.isStaying()) return "stay";
    this.roamUntil ??= now + (this.hasReturned ? LATER_ROAM_MS : FIRST_ROAM_MS);
    if (now < this.roamUntil) return "leave";
    this.hasReturned = true;
    this.roamUntil = undefined;
    this.stayUntil = now + MIN_STAY_MS + Math.random() * (MAX_STAY_MS - MIN_STAY_MS);
    return "return";
  }

  /**
   * A dial has led to the same node again.
   * A balancer may take 8 s or more to notice a cut, so the first roam doubles.
   */
  handleRepeat(): void {
    if (this.roamUntil === undefined || this.hasReturned || this.isProlonged) return;
    this.roamUntil += FIRST_ROAM_MS;
    this.isProlonged = true;
  }

  /** Whether the client is to be at its base, and to dial no node that an error names. */
  isStaying(): boolean {
    return performance.now() < this.stayUntil;
  }

  /** The pause after a retryable error, for a client that has backed off to `longestMs`. */
  pause(longestMs: number): number {
    return jittered(this.isStaying() ? PAUSE_DURING_STAY_MS : longestMs);
  }

  private begin(hasCalls: boolean): void {
    this.hasCalls = hasCalls;
    this.hasReturned = this.isProlonged = false;
    this.roamUntil = undefined;
    this.stayUntil = 0;
  }
}

/** So that clients that have failed together don't come back together. */
export function jittered(ms: number): number {
  return ms * (1 - Math.random() / 2);
}
