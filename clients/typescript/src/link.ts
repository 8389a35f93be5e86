// One WebSocket to one node. It moves frames, presents tokens and notices silence; others decide all else.

import { type Clock, type Tokens, callerOf, expiryOf } from "./credentials.js";
import { type Dialler, OPENING_TIMEOUT_MS, type Order, type Socket, drop } from "./dialler.js";
import { parse } from "./json.js";
import type { Options } from "./options.js";
import type { CallError, NodeMessage } from "./protocol.js";
import { BEATS_PER_SILENCE, Vigil } from "./silence.js";

/** A node answers every call within 5 s, but may answer two copies with one reply. After this, nothing is owed. */
const BEATS_TO_FORGET_CALLS = 6 * BEATS_PER_SILENCE;
/** Even a busy connection is pinged at every so many beats, since the answer also corrects the clock. */
const BEATS_PER_CLOCK_CHECK = 4 * BEATS_PER_SILENCE;
/** A frame takes no further message once it has this many characters. */
const FULL_FRAME_LENGTH = 64 << 10;

export interface LinkOwner {
  readonly options: Options;
  readonly clock: Clock;
  readonly tokens?: Tokens;
  /** By how much to stretch the quiet before a ping. */
  patience(): number;
  /** Whether a link that is owed a reply may call its node silent early. */
  isHasty(): boolean;
  /** Closes all links if the machine has slept. */
  noticeWaking(): void;
  handleOpened(link: Link): void;
  handleMessage(link: Link, message: NodeMessage): void;
  /** The link's `silences` has grown. */
  handleSilence(link: Link): void;
  /** A link that was silent has heard from its node. */
  handleLateAnswer(): void;
  /** Called once, and last. */
  handleClosed(link: Link, why: string): void;
}

export class Link {
  state: "opening" | "open" | "closing" | "closed" = "opening";
  readonly dialledAt = performance.now();
  openedAt = Infinity;
  usedAt = performance.now();
  hasBeenHome = false;
  /** The node would not open it with its token. */
  wasRefused = false;
  /** The node can't judge its token yet, since it is fetching the issuer's keys. */
  wasPutOff = false;
  /** Until then it is avoided, since its node may be cut off from the others. */
  suspectUntil = 0;
  suspectedAt = 0;
  /** The client has run out of patience with it since it last served. */
  hasFailed = false;
  /** As its `hello` has told. */
  nodeName = "";
  /** The subject and role of the token that was presented last. */
  caller = "";
  private socket?: Socket;
  private stopDialling?: () => void;
  private frame = "";
  private presented?: string;
  /** When the node stopped taking its token. It then takes no more calls, and waits for its replies. */
  private revokedAt?: number;
  private greetedAt?: number;
  /** When each `hello` that is still to come was asked for. */
  private readonly pingedAt = [this.dialledAt];
  private owedReplies = 0;
  private window = Infinity;
  /** Whom to call, in this order, when the window has room. */
  private readonly waiting = new Set<() => void>();
  private readonly inDoubt = new Set<() => void>();
  /** The one that may send a call ahead of those. */
  private resumed?: () => void;
  private beatsSinceCall = 0;
  private readonly vigil = new Vigil();
  /** It has outlasted the allowed silence with every call answered. */
  private hasCaughtUp = false;
  /** It has been asked for outputs or a view. */
  private hasFeeds = false;
  private beats = 0;
  private timer = setInterval(() => this.close("no `hello` came"), OPENING_TIMEOUT_MS);

  constructor(
    readonly address: string,
    private readonly dialler: Dialler,
    private readonly order: Order,
    private readonly owner: LinkOwner,
  ) {
    this.open().catch((fault) => this.close(String(fault)));
  }

  /** For how many times the allowed silence nothing has come. */
  get silences(): number {
    return this.vigil.silences;
  }

  /** Whether no large message can have been left over from an earlier connection. */
  get hasSettled(): boolean {
    return this.hasCaughtUp && !this.hasFeeds;
  }

  private get silenceMs(): number {
    return this.owner.options.silenceMs ?? 1000;
  }

  /** Messages sent in one turn of the event loop share a frame. */
  send(message: string): void {
    this.usedAt = performance.now();
    this.hasFeeds = true;
    this.append(message);
  }

  sendCall(call: string): void {
    this.owedReplies++;
    this.beatsSinceCall = 0;
    this.usedAt = performance.now();
    this.append(call);
  }

  /**
   * Whether the window has room for a call. If not, `resume` is called when its turn has come. A call that `isInDoubt`
   * goes first, since no deadline ends its wait.
   */
  hasRoom(resume: () => void, isInDoubt: boolean): boolean {
    const isItsTurn = isInDoubt || this.waiting.size + this.inDoubt.size === 0 || this.resumed === resume;
    this.resumed = undefined;
    if (isItsTurn && this.owedReplies < this.window) return true;
    (isInDoubt ? this.inDoubt : this.waiting).add(resume);
    return false;
  }

  /** Presents each new token. Without one the link ends, so that calls wait and are not refused. */
  reviewToken(): void {
    const { tokens, clock } = this.owner;
    if (!tokens || this.state !== "open") return;
    if (this.revokedAt !== undefined) return this.closeIfRevoked();
    if (tokens.isLapsing()) return this.close("the token is about to expire, and no other has come");
    const renew = (token: string) => {
      if (token === this.presented) return;
      // A call may have been refused for it. If that reply were lost, later calls would have overtaken this one.
      if (expiryOf(this.presented!) <= clock.now()) this.close("the token has expired");
      else this.present(token);
    };
    tokens.get().then(renew, (fault) => this.close(String(fault)));
  }

  close(why: string): void {
    if (this.state === "closed") return;
    this.state = "closed";
    clearInterval(this.timer);
    this.stopDialling?.();
    if (this.socket) drop(this.socket);
    this.owner.handleClosed(this, why);
  }

  private async open(): Promise<void> {
    const { options, tokens } = this.owner;
    this.presented = await tokens?.get();
    if (this.state === "closed") return;
    // The dialler has limits of its own.
    clearInterval(this.timer);
    this.stopDialling = this.dialler.dial(options, this.order, {
      handleWinner: (socket, frame) => this.adopt(socket, frame),
      handleFailure: (why) => this.close(why),
    });
  }

  private adopt(socket: Socket, frame: string): void {
    this.socket = socket;
    this.timer = setInterval(() => this.close("no `hello` came"), OPENING_TIMEOUT_MS);
    socket.onmessage = (event) => this.receive(event.data);
    socket.onerror = (event) => this.close((event as ErrorEvent).message ?? "the connection failed");
    socket.onclose = (event) => this.close(event.reason || "closed by the node");
    this.receive(frame);
  }

  private receive(frame: string): void {
    if (this.silences > 0 && this.state === "open") this.owner.handleLateAnswer();
    this.vigil.handleFrame();
    let messages: NodeMessage[];
    try {
      messages = [parse(frame)].flat() as NodeMessage[];
    } catch {
      return this.close("a frame is not JSON");
    }
    for (const message of messages) {
      const error = message.op === "error" || message.op === "reply" ? message.error : undefined;
      if (error && this.state === "opening") this.handleFailedOpening(error);
      if (error && this.state === "open" && this.mayGetAnotherToken(error)) {
        this.handleRevocation();
        if (message.op !== "reply") continue;
        // This copy counts as declined, so the call is sent again or given up.
        message.error = { ...error, retry: true, taken: false };
      }
      if (message.op === "reply" && this.owedReplies > 0) this.owedReplies--;
      if (message.op === "window" && this.revokedAt === undefined) this.window = Math.max(message.calls, 1);
      if (message.op === "hello") this.handleHello(message.node, message.time);
      else if (this.state === "open") this.owner.handleMessage(this, message);
    }
    this.hasCaughtUp ||= this.owedReplies === 0 && performance.now() - this.openedAt >= this.silenceMs;
    this.closeIfRevoked();
    this.resumeWaiting();
  }

  private resumeWaiting(): void {
    for (const line of [this.inDoubt, this.waiting]) {
      for (const resume of line) {
        if (this.owedReplies >= this.window || this.state !== "open") return;
        line.delete(resume);
        this.resumed = resume;
        resume();
      }
    }
  }

  private mayGetAnotherToken({ code }: CallError): boolean {
    return code === "unauthorized" && typeof this.owner.options.token === "function";
  }

  private handleFailedOpening(error: CallError): void {
    this.wasRefused = error.code === "unauthorized";
    this.wasPutOff = error.code === "unavailable";
    if (this.mayGetAnotherToken(error)) this.owner.tokens?.handleRefusal(this.presented);
    this.close(error.message);
  }

  /** Calls and feeds resume on another link, with the source's next token. */
  private handleRevocation(): void {
    if (this.revokedAt === undefined) this.owner.tokens?.handleRefusal(this.presented);
    this.revokedAt ??= performance.now();
    this.window = 0;
  }

  /** A call whose refusal is not read would stay in doubt, and could never be given up. */
  private closeIfRevoked(): void {
    if (this.revokedAt === undefined) return;
    const isOver = this.owedReplies === 0 || performance.now() - this.revokedAt > this.silenceMs;
    if (isOver) this.close("the node has refused the token");
  }

  private handleHello(nodeName: string, time: number): void {
    // The `hello` may have waited through the sleep.
    this.owner.noticeWaking();
    if (this.state === "closed") return;
    this.owner.clock.correct(time, this.pingedAt.shift() ?? performance.now());
    if (this.state === "open") return;
    if (this.presented !== undefined && this.greetedAt === undefined) {
      // The link opens at the answer to this ping. The node has then accepted the token, and takes frames of over 64 KiB.
      this.greetedAt = performance.now();
      this.present(this.presented);
      return this.ping();
    }
    this.state = "open";
    this.nodeName = nodeName;
    this.openedAt = performance.now();
    const beatMs = this.silenceMs / BEATS_PER_SILENCE;
    // A handshake takes two round trips at least.
    this.vigil.noteRoundTrip((this.openedAt - (this.greetedAt ?? (this.dialledAt + this.openedAt) / 2)) / beatMs);
    clearInterval(this.timer);
    this.timer = setInterval(() => this.beat(), beatMs);
    this.owner.handleOpened(this);
  }

  private beat(): void {
    this.beats++;
    if (++this.beatsSinceCall > BEATS_TO_FORGET_CALLS) this.owedReplies = 0;
    this.resumeWaiting();
    const result = this.vigil.handleBeat(this.owedReplies > 0, this.owner.patience(), this.owner.isHasty());
    const isClockDue = this.vigil.unansweredBeats === 0 && this.beats % BEATS_PER_CLOCK_CHECK === 0;
    if (result === "ping" || isClockDue) this.ping();
    if (result === "silent") this.owner.handleSilence(this);
  }

  private ping(): void {
    this.pingedAt.push(performance.now());
    this.append('{"op":"ping"}');
  }

  private present(token: string): void {
    this.presented = token;
    this.caller = callerOf(token);
    this.append(JSON.stringify({ op: "auth", token }));
  }

  private append(message: string): void {
    if (this.frame === "") queueMicrotask(() => this.flush());
    this.frame += (this.frame === "" ? "[" : ",") + message;
    if (this.frame.length >= FULL_FRAME_LENGTH) this.flush();
  }

  private flush(): void {
    if (this.frame !== "" && this.state !== "closed") this.socket?.send(this.frame + "]");
    this.frame = "";
  }
}
