// The nodes that a client knows of: which to dial, and which to use. One connection, to the *home* node, is always
// kept. Others are opened to follow `via`, and closed when unused.
//
// Leaving a node costs a handshake, and every unanswered call again. If it is the network that is short of packets,
// that is the worst thing to do, and thousands of clients do it at once. So a silent connection is given up only for
// one that works, and a client that has seen its network *strained* is slower to look for one.
//
// A *given* address, one of the options, may be a load balancer, and the only one that can be reached. So it is dialled
// again while its connections are in trouble, until it leads to a node that is not, and no dial of a *hint* from `via`
// delays it.

import { urlOf, usesTls } from "./address.js";
import { Clock, Tokens } from "./credentials.js";
import { Dialler, type Order } from "./dialler.js";
import { LoomError, Refused } from "./errors.js";
import { Link, type LinkOwner } from "./link.js";
import type { Options } from "./options.js";
import type { NodeMessage } from "./protocol.js";
import { type Errand, Roaming, jittered } from "./roaming.js";

/** Further addresses in `via` are ignored. */
const MAX_KNOWN_NODES = 4096;
/** When this many routes are known they are all forgotten, at the cost of one extra hop each. */
const MAX_ROUTES = 1 << 16;
/** Routes are looked for among so many of a context's lineage. All of a long path's would take quadratic time. */
const ROUTE_DEPTH = 4;
/** With more routes than this, they don't follow feeds. A server would stall, looking through all for each feed. */
const MAX_ROUTES_TO_FOLLOW = 1024;
const TICK_MS = 200;
/**
 * While there is no home, another node is dialled at the first tick after this long, without waiting for the earlier
 * ones. The wait doubles with each further dial that is under way, since it is then more likely the network that is slow.
 */
const FIRST_HEDGE_MS = 190;
const MAX_HEDGE_MS = 2000;
/** While a dial of a given address hangs, another begins after this long. The first may be of a network that is gone. */
const DIAL_AGAIN_AFTER_MS = 1400;
/** The wait before dialling a node again doubles from the first to the last of these. */
const FIRST_REDIAL_MS = 100;
const MAX_REDIAL_MS = 1500;
/** So many dials take some three seconds, in which a node can fetch an issuer's keys. */
const DIALS_WHILE_PUT_OFF = 5;
/** A node that only gives retryable errors may be cut off from the others. It is avoided for a whole roam. */
const SUSPICION_MS = 7000;
/** An address that has two links which answer is dialled again only for this long after one has failed the client. */
const SEARCH_LASTS_MS = 3000;
/** The client waits up to this long between such dials. */
const SEARCH_INTERVAL_MS = 1000;
/** A node that has turned a feed away is avoided for this long, in which several more can be tried. */
const SHUN_MS = 30_000;
const UNUSED_LIFETIME_MS = 60_000;
/** A link carries a feed if one has been found there this lately. Every tick looks at them all. */
const FEED_LASTS_MS = 1000;
/** A link whose feeds have left is closed once it has been unused for this long, by when its calls have been answered. */
const LEFT_LIFETIME_MS = 6000;
/**
 * A network counts as strained for this long after the last sign. The allowed silence, and the waits before a ping
 * and between dials, are then so many times as long. That still keeps a failover within 10 s.
 */
const STRAIN_LASTS_MS = 10_000;
const PATIENCE_UNDER_STRAIN = 4;
/** After so many times the allowed silence, a connection is closed even if there is no other. */
const MAX_SILENCE = 7;
/** A node answers within 5 s. A connection that falls silent this soon, and has not settled, has *stalled*. */
const STALL_MS = 6000;
/**
 * After so many stalls in a row, silence is borne for a while. That doubles with each further one, but only for a node
 * that has stalled and come back, and so is more likely slow to reach than failing.
 */
const STALLS_BEFORE_GRACE = 3;

class KnownNode {
  /** Only a given address has more than one. */
  links: Link[] = [];
  /** Whether any link to it has opened. */
  hasWorked = false;
  /** Until when each node behind it is avoided, by the name in its `hello`. */
  readonly suspects = new Map<string, number>();
  suspectedAt = 0;
  /** At first a random time in the past, so that clients spread over the nodes. */
  redialAt = -Math.random();
  /** Connections in a row that failed or soon ended. */
  failures = 0;
  lastFault?: string;
  /** How its latest dial ended, if no link has opened since. */
  lastDial?: "failed" | "unauthorized";

  readonly dialler: Dialler;

  constructor(
    readonly address: string,
    url: string,
    readonly isGiven: boolean,
  ) {
    this.dialler = new Dialler(url);
  }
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
  /** The node that has served the client last, or has since been named as the one that would. */
  private base?: KnownNode;
  private readonly roaming = new Roaming();
  private readonly nodes = new Map<string, KnownNode>();
  private readonly routes = new Map<string, KnownNode>();
  /** Where nodes have said that contexts are best watched, and when each link last carried a feed. */
  private readonly feedRoutes = new Map<string, KnownNode>();
  private readonly fedAt = new WeakMap<Link, number>();
  private readonly timer: ReturnType<typeof setInterval>;
  private readonly hasTls: boolean;
  /** The links that were dialled to be the home, and are not open yet. */
  private readonly candidates = new Set<Link>();
  /** When the next given address may be dialled to be the home, and when the next hint. */
  private nextHedge = { given: 0, hint: 0 };
  /** When an address that has two links which answer may next be dialled. */
  private nextSearch = 0;
  /** When the latest spell of haste began. There is one in every `STRAIN_LASTS_MS` at most, for the allowed silence. */
  private hastyFrom = -Infinity;
  private strainedUntil = 0;
  /** Since when some node's latest dial has been a refusal of the token. */
  private refusedSince = 0;
  private lastSilence?: { address: string; at: number };
  private stalls = 0;
  /** The addresses that those were at, each once, and the latest last. */
  private stalled: string[] = [];
  /** About when the connection that was last closed for its silence fell silent. */
  private fellSilentAt = -Infinity;
  /** When the latest grace began. */
  private graceFrom = 0;
  private isConnected = false;
  private isClosed = false;

  constructor(
    readonly options: Options,
    private readonly user: PoolUser,
  ) {
    if (options.token !== undefined) this.tokens = new Tokens(options.token, this.clock);
    this.hasTls = usesTls(options);
    for (const address of options.addresses) this.learn(address.trim(), true);
    this.timer = setInterval(() => this.tick(), TICK_MS);
    this.seekHome();
  }

  /** The open connection that serves `context` without a further hop, as far as its route or an owner's tells. */
  route(context: string): Link | undefined {
    for (const path of lineage(context)) {
      const node = this.routes.get(path);
      if (node) return node.links.find((link) => this.ifSound(link));
    }
    return undefined;
  }

  /** The connection on which to watch `context`, which is kept open for that. */
  linkForFeed(context: string): Link | undefined {
    // A visit is kept as well at any node, so it holds no connection open.
    if (context.includes("/loom.visit:")) return this.home;
    const link = this.feedRoutes.get(context)?.links.find((it) => this.ifSound(it)) ?? this.home;
    if (!link) return undefined;
    if (!this.fedAt.has(link) && this.options.maxConnections !== 1) link.send('{"op":"guide"}');
    link.usedAt = performance.now();
    this.fedAt.set(link, link.usedAt);
    return link;
  }

  /** A node has said where to watch `context`. Calls within it go there too, until a reply says otherwise. */
  handleFeedVia(address: string, context: string): void {
    this.handleVia(address, context);
    const node = this.nodes.get(address);
    if (!node) return;
    if (this.routes.size <= MAX_ROUTES_TO_FOLLOW) {
      for (const target of this.routes.keys()) if (target.startsWith(`${context}/`)) this.routes.set(target, node);
    }
    if (this.feedRoutes.size === MAX_ROUTES) this.feedRoutes.clear();
    this.feedRoutes.set(context, node);
  }

  /** The link, if it is open, not silent, and its node is not under suspicion. */
  ifSound(link?: Link): Link | undefined {
    return link && this.isResponsive(link) && performance.now() >= link.suspectUntil ? link : undefined;
  }

  /** What went wrong with each node, once all have failed. */
  failure(): LoomError | undefined {
    const nodes = this.trusted();
    if (nodes.some((node) => node.lastFault === undefined)) return undefined;
    const refuser = nodes.find((node) => node.lastDial === "unauthorized");
    if (refuser) return new Refused("unauthorized", faultOf(refuser));
    return new LoomError("unreachable", `no node answers: ${nodes.map(faultOf).join("; ")}`);
  }

  /** Whether every node has been tried in vain, and one has refused a token that can't be replaced. */
  isLockedOut(): boolean {
    if (this.home || typeof this.options.token !== "string") return false;
    const dials = this.trusted().map((node) => node.lastDial);
    return dials.includes("unauthorized") && !dials.includes(undefined);
  }

  knowsSeveral(): boolean {
    return this.trusted().length > 1;
  }

  patience(): number {
    return performance.now() < this.strainedUntil ? PATIENCE_UNDER_STRAIN : 1;
  }

  isHasty(): boolean {
    const since = performance.now() - this.hastyFrom;
    return this.patience() === 1 && (since < (this.options.silenceMs ?? 1000) || since >= STRAIN_LASTS_MS);
  }

  /**
   * After the machine's sleep, its connections are probably dead, and its network is another. Its clock is wrong until
   * a `hello` comes, and without a link no call is dated.
   */
  noticeWaking(): void {
    if (!this.clock.hasSlept()) return;
    const links = this.links();
    // Each closing has the sessions look for another link, and they must find none.
    for (const link of links) link.state = "closing";
    [this.home, this.nextHedge.given, this.strainedUntil] = [undefined, 0, 0];
    for (const node of this.nodes.values()) [node.failures, node.redialAt] = [0, -Math.random()];
    for (const link of links) link.close("this machine has slept");
  }

  /** For how long an answer has been awaited since `time`, not counting what a large message may need to cross. */
  waitedSince(time: number): number {
    return performance.now() - Math.max(time, this.home ? this.graceUntil(this.home) : 0);
  }

  handleService(link: Link, errand: Errand): void {
    this.base = this.nodeOf(link);
    link.hasFailed = false;
    this.roaming.handleService(errand);
  }

  suspect(link: Link, errand: Errand, ms: number = SUSPICION_MS): void {
    const course = this.roaming.handleSetback(errand);
    link.hasFailed = true;
    if (course === "leave") {
      const [node, now] = [this.nodeOf(link), performance.now()];
      const until = Math.max(link.suspectUntil, now + ms);
      for (const twin of [link, ...node.links]) if (twin.nodeName === link.nodeName) twin.suspectUntil = until;
      link.suspectedAt = node.suspectedAt = now;
      for (const [name, end] of node.suspects) if (end <= now) node.suspects.delete(name);
      node.suspects.set(link.nodeName, until);
    } else if (course === "return") {
      for (const node of this.nodes.values()) node.suspects.clear();
      for (const other of this.links()) other.suspectUntil = 0;
    }
    this.chooseHome();
  }

  /** The pause after a retryable error, for a sender that has backed off to `longestMs`. */
  pause(longestMs: number): number {
    return this.roaming.pause(longestMs);
  }

  /** Its node can't serve a subscription or a mirror. */
  shun(link: Link): void {
    this.suspect(link, "feed", SHUN_MS);
  }

  /** With a retryable error there is no `context`: the address is not its host, only another node to try. */
  handleVia(address: string, context?: string): void {
    const mayLearn = this.maxConnections() > 1 && this.nodes.size < MAX_KNOWN_NODES;
    if (mayLearn && !this.nodes.has(address)) this.learn(address, false);
    const node = this.nodes.get(address);
    if (!node) return;
    if (context) {
      this.base = node;
      this.learnRoute(context, node);
    }
    // Saving a hop is not worth a handshake over a starved network.
    if (context ? this.patience() === 1 : !this.roaming.isStaying()) this.reach(node);
  }

  handleOpened(link: Link): void {
    for (const node of this.nodes.values()) node.lastDial = undefined;
    const node = this.nodeOf(link);
    node.hasWorked = true;
    link.suspectUntil = node.suspects.get(link.nodeName) ?? 0;
    if (this.candidates.delete(link)) {
      if (this.ifSound(this.home)) return link.close("another node answered first");
      const others = node.links.filter((other) => other !== link && this.isResponsive(other));
      if (others.length >= 2) {
        if (others.some((other) => other.nodeName === link.nodeName)) {
          this.roaming.handleRepeat();
          node.failures = 0;
          return link.close("it leads to the same node");
        }
        others.sort((a, b) => a.suspectedAt - b.suspectedAt)[0]!.close("the node does not serve");
      }
      // A slow handshake alone is no sign: a first connection often has one.
      const followsSilence = this.lastSilence && link.openedAt - this.lastSilence.at < STRAIN_LASTS_MS;
      if (followsSilence && link.openedAt - link.dialledAt > (this.options.silenceMs ?? 1000)) this.noteStrain();
    }
    this.leaveSilentNodes();
    this.chooseHome();
    // Their nodes may have a crowd to greet, and spend nothing on a dial that has been given up.
    for (const rival of this.ifSound(this.home) ? this.links() : []) {
      if (this.candidates.delete(rival)) rival.close("another node answered first");
    }
    this.user.review();
  }

  handleSilence({ address, openedAt, hasSettled }: Link): void {
    if (performance.now() - this.hastyFrom >= STRAIN_LASTS_MS) this.hastyFrom = performance.now();
    const last = this.lastSilence;
    this.lastSilence = { address, at: performance.now() };
    // A move has not helped. Nodes that fail together say nothing about the network, nor does one that flaps.
    const hasMoved = last && last.at <= openedAt && (last.address !== address || !this.knowsSeveral());
    if (hasMoved && !hasSettled && performance.now() - last.at < STRAIN_LASTS_MS) this.noteStrain();
    this.leaveSilentNodes();
    this.seekHome();
  }

  /** A silent node has spoken before any other could be reached, so the fault was on the way. */
  handleLateAnswer(): void {
    this.noteStrain();
  }

  handleMessage(link: Link, message: NodeMessage): void {
    this.user.handleMessage(link, message);
  }

  handleClosed(link: Link, why: string): void {
    if (this.isClosed) return;
    const node = this.nodeOf(link);
    if (performance.now() - link.openedAt > MAX_REDIAL_MS) node.failures = 0;
    // The jitter keeps a dead node's clients from all coming back at once.
    node.redialAt = performance.now() + jittered(Math.min(FIRST_REDIAL_MS * 2 ** node.failures++, MAX_REDIAL_MS));
    node.links = node.links.filter((other) => other !== link);
    if (!link.wasPutOff || node.failures > DIALS_WHILE_PUT_OFF) node.lastFault = why;
    if (link.openedAt === Infinity) this.noteFailedDial(node, link);
    // A lost home or a refused dial is followed by another dial at once. A dial that ran out of time is not.
    const wasRefused = this.candidates.delete(link) && performance.now() - link.dialledAt < MAX_HEDGE_MS;
    if (wasRefused || link === this.home) this.nextHedge = { given: 0, hint: 0 };
    this.seekHome();
    this.user.review();
  }

  close(): void {
    this.isClosed = true;
    this.home = undefined;
    clearInterval(this.timer);
    for (const link of this.links()) link.close("the client is closed");
  }

  private maxConnections(): number {
    return this.options.maxConnections ?? 8;
  }

  private reach(node: KnownNode): void {
    const isDue = node.links.length === 0 && performance.now() >= node.redialAt;
    if (isDue && this.links().length < this.maxConnections()) this.dial(node, "as before");
  }

  private tick(): void {
    this.noticeWaking();
    this.leaveSilentNodes();
    this.seekHome();
    if (!this.roaming.isStaying()) this.followFeeds();
    else if (this.base) this.reach(this.base);
    for (const link of this.links()) {
      link.reviewToken();
      const lifetime = this.fedAt.has(link) ? LEFT_LIFETIME_MS : UNUSED_LIFETIME_MS;
      // A link that is kept through a stay would be tried after it, in place of a node that has not failed yet.
      const isSpent = (link.hasFailed && this.roaming.isStaying()) || performance.now() - link.usedAt > lifetime;
      if (link !== this.home && isSpent) link.close("no longer needed");
    }
    this.user.review();
  }

  /** The home goes where the feeds are, so that a player is left with one connection. */
  private followFeeds(): void {
    const fed = this.links().filter((link) => performance.now() - (this.fedAt.get(link) ?? -Infinity) < FEED_LASTS_MS);
    const best = fed.find((link) => link === this.home) ?? fed.find((link) => this.ifSound(link));
    if (best) [this.home, best.hasBeenHome] = [best, true];
  }

  private seekHome(): void {
    this.chooseHome();
    if (this.isClosed || this.ifSound(this.home)) return;
    this.dialCandidate(true);
    this.dialCandidate(false);
  }

  /** Dials a given address or a hint, if one is due. */
  private dialCandidate(isGiven: boolean): void {
    const [now, next] = [performance.now(), isGiven ? "given" : "hint"] as const;
    if (now < this.nextHedge[next]) return;
    const underWay = [...this.candidates].filter((link) => this.nodeOf(link).isGiven === isGiven).length;
    const due = [...this.nodes.values()].filter((node) => node.isGiven === isGiven && this.isDue(node));
    due.sort((a, b) => a.links.length - b.links.length || a.redialAt - b.redialAt);
    // After several stalls, the first dial is to a node that has stalled, since only that can get a long grace.
    const stalled = this.stalls >= STALLS_BEFORE_GRACE && underWay === 0 ? this.stalled : [];
    const free = stalled.flatMap((address) => due.filter((it) => it.address === address && it.links.length === 0));
    const node = free.pop() ?? due[0];
    if (!node) return;
    if (node.links.length > 0) this.nextSearch = now + jittered(SEARCH_INTERVAL_MS);
    this.candidates.add(this.dial(node, "in turn"));
    const firstWait = FIRST_HEDGE_MS * this.patience();
    this.nextHedge[next] = now + Math.min(firstWait * 2 ** underWay, MAX_HEDGE_MS);
    // A given address has a head start, unless it has just failed.
    if (isGiven && !node.lastDial) this.nextHedge.hint = Math.max(this.nextHedge.hint, now + firstWait);
  }

  /** Whether it may be dialled to be the home. Two links that answer but can't serve may point to the cluster. */
  private isDue({ links, isGiven, redialAt, suspectedAt }: KnownNode): boolean {
    const now = performance.now();
    if (now < redialAt || (links.length > 0 && !isGiven)) return false;
    if (links.some((link) => this.candidates.has(link) && now - link.dialledAt < DIAL_AGAIN_AFTER_MS)) return false;
    const isSearchDue = now >= this.nextSearch && now - suspectedAt < SEARCH_LASTS_MS;
    return isSearchDue || links.filter((link) => this.isResponsive(link)).length < 2;
  }

  private dial(node: KnownNode, order: Order): Link {
    const link = new Link(node.address, node.dialler, order, this);
    // A further link may lead to another node.
    if (node.links.length === 0) link.suspectedAt = node.suspectedAt;
    node.links.push(link);
    return link;
  }

  private learn(address: string, isGiven: boolean): void {
    const url = urlOf(address, this.hasTls);
    if (url) this.nodes.set(address, new KnownNode(address, url, isGiven));
  }

  /** Most contexts are with their owners, so one reply teaches the way to a whole room, and a guess for its region. */
  private learnRoute(context: string, node: KnownNode): void {
    if (this.routes.size >= MAX_ROUTES) this.routes.clear();
    for (const [height, path] of [...lineage(context)].entries()) {
      if (height < 2 || !this.routes.has(path)) this.routes.set(path, node);
    }
  }

  /** The nodes that were given or have worked. A hint may be out of reach for good. */
  private trusted(): KnownNode[] {
    return [...this.nodes.values()].filter((node) => node.isGiven || node.hasWorked);
  }

  /** A failure counts only if its dial began after the first refusal. The network may have been down before. */
  private noteFailedDial(node: KnownNode, link: Link): void {
    const nodes = [...this.nodes.values()];
    if (link.wasRefused && !nodes.some((it) => it.lastDial === "unauthorized")) {
      this.refusedSince = performance.now();
      for (const it of nodes) it.lastDial = undefined;
    }
    if (link.wasRefused) node.lastDial = "unauthorized";
    else if (link.dialledAt >= this.refusedSince) node.lastDial = "failed";
  }

  private leaveSilentNodes(): void {
    const hasChoice = this.links().some((link) => this.isResponsive(link));
    const allowed = hasChoice ? this.patience() : MAX_SILENCE;
    for (const link of this.links().filter((link) => link.silences >= allowed)) {
      if (performance.now() < this.graceUntil(link)) continue;
      this.countStall(link);
      link.close("the node is silent");
    }
  }

  /** A message that takes longer to cross than the allowed silence stalls every connection, soon after it has opened. */
  private countStall(link: Link): void {
    // It comes to the home link next, and a node that flaps does not. Links that fall silent together count once.
    if (!link.hasBeenHome || link.openedAt < this.fellSilentAt) return;
    const silence = this.options.silenceMs ?? 1000;
    this.fellSilentAt = performance.now() - link.silences * silence;
    // The quiet before the ping was silence too.
    if (link.hasSettled || this.fellSilentAt - link.openedAt >= STALL_MS + PATIENCE_UNDER_STRAIN * silence) {
      [this.stalls, this.stalled] = [0, []];
      return;
    }
    if (this.stalls <= STALLS_BEFORE_GRACE || this.stalled.includes(link.address)) this.stalls++;
    this.stalled = [...this.stalled.filter((address) => address !== link.address), link.address];
    this.graceFrom = performance.now();
  }

  /** Until then the link does not count as silent. */
  private graceUntil(link: Link): number {
    if (this.stalls < STALLS_BEFORE_GRACE || link.hasSettled) return 0;
    const doublings = this.stalled.includes(link.address) ? this.stalls : STALLS_BEFORE_GRACE;
    return this.graceFrom + (this.options.silenceMs ?? 1000) * 2 ** doublings;
  }

  private isResponsive(link: Link): boolean {
    return link.state === "open" && (link.silences < this.patience() || performance.now() < this.graceUntil(link));
  }

  private noteStrain(): void {
    this.strainedUntil = performance.now() + STRAIN_LASTS_MS;
  }

  /** Keeps a sound home. Failing that, takes an open connection: not a silent one, and the one suspected longest ago. */
  private chooseHome(): void {
    const base = this.roaming.isStaying() && this.base?.links.find((link) => this.ifSound(link));
    if (base) {
      [this.home, base.hasBeenHome] = [base, true];
    } else if (!this.ifSound(this.home)) {
      const open = this.links().filter((link) => link.state === "open");
      open.sort((a, b) => a.suspectedAt - b.suspectedAt);
      this.home = open.find((link) => this.ifSound(link)) ?? open.find((link) => this.isResponsive(link)) ?? open[0];
      if (this.home) this.home.hasBeenHome = true;
    }
    const isConnected = this.home !== undefined && this.isResponsive(this.home);
    // Later, so that the listener may throw, or use the client, without upsetting the pool.
    if (isConnected !== this.isConnected) queueMicrotask(() => this.options.onConnectionChange?.(isConnected));
    this.isConnected = isConnected;
  }

  private links(): Link[] {
    return [...this.nodes.values()].flatMap((node) => node.links);
  }

  private nodeOf(link: Link): KnownNode {
    return this.nodes.get(link.address)!;
  }
}

/** The context, and then its nearest owners, apart from the root. */
function* lineage(context: string): Generator<string> {
  for (let [path, count] = [context, 0]; path !== "" && count < ROUTE_DEPTH; count++) {
    yield path;
    path = path.slice(0, Math.max(path.lastIndexOf("/"), 0));
  }
}

function faultOf(node: KnownNode): string {
  return `${node.address}: ${node.lastFault}`;
}
