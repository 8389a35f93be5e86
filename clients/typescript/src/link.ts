// One WebSocket to one node. It moves frames, presents tokens and notices silence; others decide all else.

import type { Clock, Tokens } from "./credentials.js";
import type { Options } from "./options.js";
import type { NodeMessage } from "./protocol.js";

export type Socket = Pick<WebSocket, "send" | "close" | "onmessage" | "onclose" | "onerror">;

/** What differs between browsers and Node. */
export const platform = {
  openSocket: (url: string, subprotocol: string, _options: Options): Socket => new WebSocket(url, subprotocol),
};

/** From dialling to `hello`. The pool does not wait this long before it tries another node as well. */
const OPENING_TIMEOUT_MS = 5000;
/**
 * A node is left after this many pings in a row go unanswered. Counting them, and not the time, keeps a frozen tab
 * from being blamed on the node.
 */
const UNANSWERED_PINGS = 3;
/** Even a busy connection is pinged at every so many beats, since the answer also corrects the clock. */
const BEATS_PER_CLOCK_CHECK = 20;
/** A frame takes no further message once it has this many characters. */
const FULL_FRAME_LENGTH = 64 << 10;

export interface LinkOwner {
  readonly options: Options;
  readonly clock: Clock;
  readonly tokens?: Tokens;
  handleOpened(link: Link): void;
  handleMessage(link: Link, message: NodeMessage): void;
  /** Called once, and last. */
  handleClosed(link: Link, why: string): void;
}

export class Link {
  state: "opening" | "open" | "closed" = "opening";
  openedAt = Infinity;
  usedAt = performance.now();
  private socket?: Socket;
  private frame = "";
  private presented?: string;
  private silentBeats = 0;
  private beats = 0;
  private timer = setInterval(() => this.close("no `hello` came"), OPENING_TIMEOUT_MS);

  constructor(
    readonly address: string,
    private readonly owner: LinkOwner,
  ) {
    this.open().catch((fault) => this.close(String(fault)));
  }

  /** Messages sent in one turn of the event loop share a frame. */
  send(message: string): void {
    this.usedAt = performance.now();
    this.append(message);
  }

  close(why: string): void {
    if (this.state === "closed") return;
    this.state = "closed";
    clearInterval(this.timer);
    // In Node, an orderly close would keep the process alive while it waits for a dead node's answer.
    const socket: (Socket & { terminate?(): void }) | undefined = this.socket;
    if (socket?.terminate) socket.terminate();
    else socket?.close();
    this.owner.handleClosed(this, why);
  }

  private async open(): Promise<void> {
    const { options, tokens } = this.owner;
    this.presented = await tokens?.get();
    if (this.state === "closed") return;
    const scheme = (options.tls ?? (options.token ?? options.ca) !== undefined) ? "wss" : "ws";
    this.socket = platform.openSocket(`${scheme}://${this.address}/v1/ws`, "loom.json", options);
    this.socket.onmessage = (event) => this.receive(event.data);
    this.socket.onerror = (event) => this.close((event as ErrorEvent).message ?? "the connection failed");
    this.socket.onclose = (event) => this.close(event.reason || "closed by the node");
  }

  private receive(frame: string): void {
    this.silentBeats = 0;
    let messages: NodeMessage[];
    try {
      messages = [JSON.parse(frame)].flat();
    } catch {
      return this.close("a frame is not JSON");
    }
    for (const message of messages) {
      if (message.op === "hello" && this.state !== "closed") this.handleHello(message.time);
      else if (this.state === "open") this.owner.handleMessage(this, message);
    }
  }

  private handleHello(time: number): void {
    this.owner.clock.correct(time);
    if (this.state === "open") return;
    this.state = "open";
    this.openedAt = performance.now();
    clearInterval(this.timer);
    this.timer = setInterval(() => this.beat(), (this.owner.options.silenceMs ?? 1000) / (UNANSWERED_PINGS + 2));
    if (this.presented !== undefined) this.present(this.presented);
    this.owner.handleOpened(this);
  }

  private beat(): void {
    if (this.silentBeats > UNANSWERED_PINGS) return this.close("the node is silent");
    if (this.silentBeats++ > 0 || ++this.beats % BEATS_PER_CLOCK_CHECK === 0) this.append('{"op":"ping"}');
    // Without a token the link ends, so that calls wait and are not refused.
    this.owner.tokens?.get().then(
      (token) => token !== this.presented && this.present(token),
      (fault) => this.close(String(fault)),
    );
  }

  private present(token: string): void {
    this.presented = token;
    this.append(JSON.stringify({ op: "auth", token }));
  }

  private append(message: string): void {
    if (this.frame === "") queueMicrotask(() => this.flush());
    this.frame += (this.frame === "" ? "[" : ",") + message;
    if (this.frame.length >= FULL_FRAME_LENGTH) this.flush();
  }

  private flush(): void {
    if (this.frame !== "" && this.state === "open") this.socket?.send(this.frame + "]");
    this.frame = "";
  }
}
