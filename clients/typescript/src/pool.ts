// The nodes that a client knows of: which to dial, and which to use. One connection, to the *home* node, is always
// kept. Others are opened to follow `via`, and closed when unused.

import { Clock, Tokens } from "./credentials.js";
import { Link, type LinkOwner } from "./link.js";
import type { Options } from "./options.js";
import type { NodeMessage } from "./protocol.js";

/** Further addresses in `via` are ignored. */
const MAX_KNOWN_NODES = 4096;
/** When this many routes are known they are all forgotten, at the cost of one extra hop each. */
const MAX_ROUTES = 1 << 16;
/** While there is no home, another node is dialled at each tick, without waiting for the earlier ones. */
const TICK_MS = 200;
/** The wait before dialling a node again doubles from the first to the last of these. */
const FIRST_REDIAL_MS = 100;
const LONGEST_REDIAL_MS = 2000;
/** A node that only gives retryable errors may be cut off from the others. It is avoided for this long. */
const SUSPICION_MS = 5000;
const UNUSED_LIFETIME_MS = 60_000;

class KnownNode {
  link?: Link;
  suspectUntil = 0;
  /** At first a random time in the past, so that clients spread over the nodes. */
  redialAt = -Math.random();
  /** Connections in a row that failed or soon ended. */
  failures = 0;
  lastFault?: string;

  constructor(readonly address: string) {}
}

export interface PoolUser {
  handleMessage(link: Link, message: NodeMessage): void;
  /** Called at every tick, and whenever a link has opened or closed. */
  review(): void;
}

export class Pool implements LinkOwner {
  readonly clock = new Clock();
  readonly tokens?: Tokens;
  /** An open connection for whatever has no better place. */
  home?: Link;
  private readonly nodes = new Map<string, KnownNode>();
  private readonly routes = new Map<string, KnownNode>();
  private readonly timer = setInterval(() => this.tick(), TICK_MS);
  private isClosed = false;

  constructor(
    readonly options: Options,
    private readonly user: PoolUser,
  ) {
    if (options.token !== undefined) this.tokens = new Tokens(options.token, this.clock);
    for (const address of options.addresses) this.nodes.set(address, new KnownNode(address));
    this.seekHome();
  }

  /** The open connection that serves `context` without a further hop, if that is known. */
  route(context: string): Link | undefined {
    return this.ifSound(this.routes.get(context)?.link);
  }

  /** The link, if it is open and its node is not under suspicion. */
  ifSound(link?: Link): Link | undefined {
    return link?.state === "open" && performance.now() >= this.nodeOf(link).suspectUntil ? link : undefined;
  }

  /** What went wrong with each node, once all have failed. */
  faults(): string | undefined {
    const nodes = [...this.nodes.values()];
    if (nodes.some((node) => node.lastFault === undefined)) return undefined;
    return nodes.map((node) => `${node.address}: ${node.lastFault}`).join("; ");
  }

  suspect(link: Link): void {
    this.nodeOf(link).suspectUntil = performance.now() + SUSPICION_MS;
    this.chooseHome();
  }

  /** With a retryable error there is no `context`: the address is not its host, only another node to try. */
  handleVia(address: string, context?: string): void {
    const limit = this.options.maxConnections ?? 8;
    if (limit > 1 && !this.nodes.has(address) && this.nodes.size < MAX_KNOWN_NODES) {
      this.nodes.set(address, new KnownNode(address));
    }
    const node = this.nodes.get(address);
    if (!node) return;
    if (this.routes.size === MAX_ROUTES) this.routes.clear();
    if (context) this.routes.set(context, node);
    if (mayDial(node) && this.links().length < limit) node.link = new Link(address, this);
  }

  handleOpened(): void {
    this.chooseHome();
    this.user.review();
  }

  handleMessage(link: Link, message: NodeMessage): void {
    this.user.handleMessage(link, message);
  }

  handleClosed(link: Link, why: string): void {
    if (this.isClosed) return;
    const node = this.nodeOf(link);
    if (performance.now() - link.openedAt > LONGEST_REDIAL_MS) node.failures = 0;
    // The jitter keeps a dead node's clients from all coming back at once.
    const wait = Math.min(FIRST_REDIAL_MS * 2 ** node.failures++, LONGEST_REDIAL_MS) * (1 - Math.random() / 2);
    node.redialAt = performance.now() + wait;
    node.link = undefined;
    node.lastFault = why;
    this.seekHome();
    this.user.review();
  }

  close(): void {
    this.isClosed = true;
    this.home = undefined;
    clearInterval(this.timer);
    for (const link of this.links()) link.close("the client is closed");
  }

  private tick(): void {
    this.seekHome();
    for (const link of this.links()) {
      if (link !== this.home && performance.now() - link.usedAt > UNUSED_LIFETIME_MS) link.close("no longer needed");
    }
    this.user.review();
  }

  private seekHome(): void {
    this.chooseHome();
    if (this.isClosed || this.ifSound(this.home)) return;
    const [node] = [...this.nodes.values()].filter(mayDial).sort((a, b) => a.redialAt - b.redialAt);
    if (node) node.link = new Link(node.address, this);
  }

  /** Keeps a sound home. Failing that, takes the open connection that was suspected longest ago. */
  private chooseHome(): void {
    if (this.ifSound(this.home)) return;
    const wasConnected = this.home !== undefined;
    const open = this.links().filter((link) => link.state === "open");
    [this.home] = open.sort((a, b) => this.nodeOf(a).suspectUntil - this.nodeOf(b).suspectUntil);
    // Later, so that the listener may throw, or use the client, without upsetting the pool.
    if (wasConnected !== open.length > 0) queueMicrotask(() => this.options.onConnectionChange?.(!wasConnected));
  }

  private links(): Link[] {
    return [...this.nodes.values()].flatMap((node) => node.link ?? []);
  }

  private nodeOf(link: Link): KnownNode {
    return this.nodes.get(link.address)!;
  }
}

function mayDial(node: KnownNode): boolean {
  return !node.link && performance.now() >= node.redialAt;
}
