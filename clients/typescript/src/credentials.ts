// What a node needs to take a call: the cluster's time, and a token that has not expired.

import type { Options } from "./options.js";

/** The source of tokens is asked no more often than this, even if it fails or gives expired ones. */
const MIN_USE_MS = 500;
const FETCH_TIMEOUT_MS = 10_000;
/** A token that can't be replaced is given up this long before it expires, so that no call arrives after that. */
const LAST_USE_MS = 1000;
/** If this machine's two clocks part by more than this, it has slept or its wall clock was set. */
const MAX_DRIFT_MS = 2000;

/** The latest `hello`, carried forward on the steady clock. */
export class Clock {
  private wallOffset = Date.now() - performance.now();
  private offset = this.wallOffset;

  now(): number {
    return Math.floor(performance.now() + this.offset);
  }

  /** A `hello` that has been awaited for long, as by a suspended process, may be that old. It only bounds the time. */
  correct(clusterMs: number, askedAt: number): void {
    const [least, most] = [clusterMs - performance.now(), clusterMs - askedAt];
    this.offset = most - least > MAX_DRIFT_MS ? Math.max(least, Math.min(this.offset, most)) : least;
  }

  /** Whether the machine has slept since this was last asked. The steady clock stands still then. */
  hasSlept(): boolean {
    const earlier = this.wallOffset;
    this.wallOffset = Date.now() - performance.now();
    return this.wallOffset - earlier > MAX_DRIFT_MS;
  }
}

/** Keeps one fresh token for all of a client's connections. */
export class Tokens {
  private token = "";
  private expiresAt = 0;
  private isRefused = false;
  private askedAt = -Infinity;
  private fetching?: Promise<void>;
  /** Why the latest fetch failed, if it did. */
  private fault?: string;

  constructor(
    private readonly source: NonNullable<Options["token"]>,
    private readonly clock: Clock,
  ) {}

  /** A token with at least half its life left, if the source gives one; or else the last one while it lasts. */
  async get(): Promise<string> {
    const lifeLeft = Math.max(this.isRefused ? 0 : this.expiresAt - this.clock.now(), MIN_USE_MS);
    if (performance.now() - this.askedAt >= lifeLeft) {
      await (this.fetching ??= this.fetch().finally(() => (this.fetching = undefined)));
    }
    if (this.fault !== undefined && this.isNearlyOver()) throw new Error(`no token could be had: ${this.fault}`);
    return this.token;
  }

  /** Whether the token is about to expire while the source fails, or has yet to answer. */
  isLapsing(): boolean {
    return this.isNearlyOver() && (this.fault !== undefined || this.fetching !== undefined);
  }

  /** A node has refused this token, so the source is asked again, whatever its life. */
  handleRefusal(token?: string): void {
    this.isRefused ||= token === this.token;
  }

  private isNearlyOver(): boolean {
    return this.expiresAt - this.clock.now() < LAST_USE_MS;
  }

  private async fetch(): Promise<void> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const overdue = new Promise<never>((_, reject) => (timer = setTimeout(reject, FETCH_TIMEOUT_MS, "timed out")));
    try {
      const token = await Promise.race([typeof this.source === "string" ? this.source : this.source(), overdue]);
      if (typeof token !== "string") throw new TypeError(`the source gave ${token}`);
      [this.token, this.expiresAt, this.isRefused, this.fault] = [token, expiryOf(token), false, undefined];
    } catch (fault) {
      this.fault = String(fault);
    } finally {
      clearTimeout(timer);
      this.askedAt = performance.now();
    }
  }
}

/** Equal for two tokens only if they have the same issuer, subject, role and audience. A node may take the role from the last. */
export function callerOf(token: string): string {
  const { iss, sub, role, aud, azp, client_id } = claimsOf(token);
  return sub === undefined ? token : JSON.stringify([iss, sub, role, aud, azp, client_id]);
}

export function expiryOf(token: string): number {
  return (claimsOf(token).exp ?? 0) * 1000 || Infinity;
}

function claimsOf(token: string): { exp?: number; [name: string]: unknown } {
  try {
    return JSON.parse(atob(token.split(".")[1]!.replaceAll("-", "+").replaceAll("_", "/"))) ?? {};
  } catch {
    return {};
  }
}
