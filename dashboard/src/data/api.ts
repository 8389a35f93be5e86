// The operator's API (`docs/operator-api.md`), asked of whichever node still answers.

import type { EventId } from "./eventIds";

export interface NodeStatus {
  name: string;
  address: string;
  state: "up" | "down" | "draining";
  contexts: number;
  events_per_s: number;
  cpu?: number;
  resident_bytes?: number;
}

export interface Status {
  ready: boolean;
  founded: boolean;
  tolerates: number;
  tolerate: number;
  node: string;
  nodes: NodeStatus[];
  advice?: string[];
}

export interface TreeEntry {
  context: string;
  node: string;
  events_per_s: number;
}

export interface Tree {
  entries: TreeEntry[];
  truncated: boolean;
  missing: string[];
}

export interface Move {
  context: string;
  from: string;
  to: string;
  at: number;
  pause_ms: number;
  why: string;
}

export interface Failover {
  shard: string;
  from: string;
  to: string;
  at: number;
  why: "failure" | "handover";
}

export interface Second {
  at: number;
  events_per_s: number;
  calls_per_s: number;
  p50_ms: number;
  p99_ms: number;
}

export interface Why {
  slowest: {
    calls: number;
    of_calls: number;
    mean_ms: number;
    unattributed: number;
    causes: { cause: string; node: string | null; share: number; mean_ms: number; meaning: string }[];
  };
}

/** A node answered, and said no. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  get needsToken() {
    return this.status === 401 || this.status === 403;
  }
}

/** A node answers every call within 5 s. */
const ANSWER_MS = 6000;
/** `status` is answered from memory, so a node that takes longer is probably paused. */
const STATUS_MS = 2000;
const TOKEN_KEY = "loom-token";

/** Like `JSON.parse`, but an integer too large for a number keeps its digits when it is shown again. */
export function parseExactly(text: string): unknown {
  const raw = (JSON as { rawJSON?: (text: string) => unknown }).rawJSON;
  return JSON.parse(text, (_, value, context?: { source?: string }) =>
    raw && Number.isInteger(value) && !Number.isSafeInteger(value) && context?.source ? raw(context.source) : value,
  );
}

export async function readAnswer<T>(response: Response, parse: (text: string) => unknown = JSON.parse): Promise<T> {
  if (response.ok) return parse(await response.text()) as T;
  const body = await response.json().catch(() => undefined);
  throw new Refusal(response.status, body?.error?.message ?? `The answer was HTTP ${response.status}.`);
}

/** Whoever served the page, with any path prefix. */
const HOME = location.host + location.pathname.replace(/\/[^/]*$/, "");

/** A node's address is `host:port` or a URL. The page's own scheme holds, so a token never leaves TLS. */
function urlOf(address: string, path: string) {
  return `${location.protocol}//${address.replace(/^\w+:\/\//, "").replace(/(\/v1\/ws)?\/*$/, "")}${path}`;
}

export class Api {
  /** The first is the one in use. It begins as the node that served the page. */
  private addresses = [HOME];
  /** How far the cluster's clock is ahead of this device's, to within a second. */
  private aheadMs = 0;

  /** In Unix ms. Calls are dated by it, since this device's clock may be wrong. */
  clusterTime(): number {
    return Date.now() + this.aheadMs;
  }

  /** Kept for this tab only, and sent only to nodes that the cluster itself names. */
  setToken(token: string) {
    sessionStorage.setItem(TOKEN_KEY, token);
  }

  get hasToken() {
    return sessionStorage.getItem(TOKEN_KEY) !== null;
  }

  /** Also the heartbeat: it learns the other nodes' addresses, and turns to the next when this one is silent. */
  async status(): Promise<Status> {
    const address = this.addresses[0]!;
    try {
      const response = await this.send(address, "/v1/status", STATUS_MS);
      const date = response.headers.get("date");
      if (date) this.aheadMs = Date.parse(date) - Date.now();
      const status = await readAnswer<Status>(response);
      const others = status.nodes.filter((node) => node.address !== address);
      others.sort((a, b) => Number(b.state === "up") - Number(a.state === "up"));
      // A node that is cut off still answers, but with a view that nobody shares.
      const alone = status.founded && !status.ready && !others.some((node) => node.state === "up");
      const spare = [...others.map((node) => node.address).filter(Boolean), HOME];
      this.addresses = [...new Set(alone ? [...spare, address] : [address, ...spare])];
      return status;
    } catch (error) {
      if (!(error instanceof Refusal && error.needsToken)) this.turnFrom(address);
      throw error;
    }
  }

  async get<T>(path: string, options: { at?: string; exact?: boolean } = {}): Promise<T> {
    const response = await this.send(options.at ?? this.addresses[0]!, path, ANSWER_MS);
    return readAnswer(response, options.exact ? parseExactly : JSON.parse);
  }

  /** Sends one event, once, and returns the reply whatever its kind. */
  async call(id: EventId, to: string, event: string, args: unknown): Promise<Record<string, unknown>> {
    const body = JSON.stringify({ ...id, to, event, args });
    const response = await this.send(this.addresses[0]!, "/v1/call", ANSWER_MS, body);
    return parseExactly(await response.text()) as Record<string, unknown>;
  }

  /** A proxy may be all that can be reached, so every other try goes to whoever served the page. */
  private turnFrom(failed: string) {
    const others = this.addresses.filter((address) => address !== failed && address !== HOME);
    this.addresses = failed === HOME ? [...others, HOME] : [HOME, ...others, failed];
  }

  private send(address: string, path: string, patience: number, body?: string) {
    const headers = new Headers(body ? { "content-type": "application/json" } : {});
    if (this.hasToken) headers.set("authorization", `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`);
    const request = { method: body ? "POST" : "GET", headers, body, signal: AbortSignal.timeout(patience) };
    return fetch(urlOf(address, path), request);
  }
}

export const api = new Api();
