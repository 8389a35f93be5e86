// The operator's API (`docs/operator-api.md`), asked of whichever node still answers.

import type { Status } from "./answers";
import type { EventId } from "./eventIds";

/** A node answered, and said no. */
export class Refusal extends Error {
  constructor(
    readonly status: number,
    message: string,
  ) {
    super(message);
  }

  get needsToken(): boolean {
    return this.status === 401 || this.status === 403;
  }
}

/** Why a request failed, for people. A browser's own words, such as "signal timed out", say nothing more. */
export function explain(error: unknown): string {
  return error instanceof Refusal ? error.message : "No answer came.";
}

type Query = Record<string, string | number | boolean | undefined>;

/** A node answers every call within 5 s. */
const ANSWER_MS = 6000;
/** But it may search for a name for 10 s. */
const FIND_MS = 12_000;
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
function urlOf(address: string, path: string): string {
  return `${location.protocol}//${address.replace(/^\w+:\/\//, "").replace(/(\/v1\/ws)?\/*$/, "")}${path}`;
}

export class Api {
  /** The first is the one in use. It begins as the node that served the page. */
  private addresses = [HOME];
  /** How far the cluster's clock is ahead of this device's, to within a second. */
  private aheadMs = 0;
  /** The name of the node in use. */
  source = "";

  /** In Unix ms. Calls are dated by it, since this device's clock may be wrong. */
  clusterTime(): number {
    return Date.now() + this.aheadMs;
  }

  /** Kept for this tab only, and sent only to nodes that the cluster itself names. */
  setToken(token: string): void {
    sessionStorage.setItem(TOKEN_KEY, token);
  }

  get hasToken(): boolean {
    return sessionStorage.getItem(TOKEN_KEY) !== null;
  }

  /** Also the heartbeat: it learns the other nodes' addresses, and turns to the next when this one is silent. */
  async status(): Promise<Status> {
    const address = this.addresses[0]!;
    try {
      const status = await this.statusAt(address);
      this.turnTo(address, status);
      return status;
    } catch (error) {
      if (!(error instanceof Refusal && error.needsToken)) this.turnFrom(address);
      throw error;
    }
  }

  async statusAt(address: string, patience = STATUS_MS): Promise<Status> {
    const response = await this.send(address, "/v1/status", patience);
    const date = response.headers.get("date");
    if (date) this.aheadMs = Date.parse(date) - Date.now();
    return readAnswer<Status>(response);
  }

  /** From now on, the page asks the node that gave this status. */
  turnTo(address: string, status: Status): void {
    const upFirst = status.nodes.toSorted((a, b) => Number(b.state === "up") - Number(a.state === "up"));
    this.addresses = [...new Set([address, ...upFirst.map((node) => node.address).filter(Boolean), HOME])];
    this.source = status.node;
  }

  async get<T>(endpoint: string, query: Query = {}, parse?: (text: string) => unknown): Promise<T> {
    const given = Object.entries(query).filter(([, value]) => value !== undefined);
    const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    const patience = endpoint === "find" ? FIND_MS : ANSWER_MS;
    return readAnswer(await this.send(this.addresses[0]!, `/v1/${endpoint}?${search}`, patience), parse);
  }

  /** Only for changes that are safe to repeat. */
  async post<T>(endpoint: string, body: object, patience = ANSWER_MS): Promise<T> {
    return readAnswer(await this.send(this.addresses[0]!, `/v1/${endpoint}`, patience, JSON.stringify(body)));
  }

  /** Sends one event, once, and returns the reply whatever its kind. */
  async call(id: EventId, to: string, event: string, args: unknown): Promise<Record<string, unknown>> {
    const body = JSON.stringify({ ...id, to, event, args });
    const response = await this.send(this.addresses[0]!, "/v1/call", ANSWER_MS, body);
    return parseExactly(await response.text()) as Record<string, unknown>;
  }

  /** A proxy may be all that can be reached, so every other try goes to whoever served the page. */
  private turnFrom(failed: string): void {
    const others = this.addresses.filter((address) => address !== failed && address !== HOME);
    this.addresses = failed === HOME ? [...others, HOME] : [HOME, ...others, failed];
  }

  private send(address: string, path: string, patience: number, body?: string): Promise<Response> {
    const headers = new Headers(body ? { "content-type": "application/json" } : {});
    if (this.hasToken) headers.set("authorization", `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`);
    const request = { method: body ? "POST" : "GET", headers, body, signal: AbortSignal.timeout(patience) };
    return fetch(urlOf(address, path), request);
  }
}

export const api = new Api();
