// Reaches a `host:port`. Names are resolved apart from dialling, and their addresses are raced, much as in RFC 8305.

import type { Options } from "./options.js";

export type Socket = Pick<WebSocket, "send" | "close" | "onmessage" | "onclose" | "onerror">;

/** What differs between browsers and Node. A browser resolves names and races their addresses by itself. */
export const platform: {
  lookUp?: (host: string) => Promise<string[]>;
  openSocket: (url: string, subprotocol: string, options: Options, ip?: string) => Socket;
} = {
  openSocket: (url, subprotocol) => new WebSocket(url, subprotocol),
};

/** From dialling an address to `hello`. The pool does not wait this long before it tries another node as well. */
export const OPENING_TIMEOUT_MS = 5000;
/** Enough for a resolver that gives each of three name servers 5 s, twice. */
const LOOK_UP_TIMEOUT_MS = 30_000;
/** What a browser's first dial of a name gets in addition, since its look-up is a part of it. */
const BROWSER_LOOK_UP_MS = 10_000;
/** A healthy name server answers within this time. After it, a dial goes on with the last good addresses. */
const LOOK_UP_GRACE_MS = 50;
/** How long an address is tried before the next is tried beside it. It doubles, since the network may just be slow. */
const FIRST_HEAD_START_MS = 250;
const MAX_HEAD_START_MS = 1000;

/**
 * Which of a name's addresses comes first: the one that has worked last, or the one that was dialled longest ago. A
 * client that needs another node takes them in turn, since a node that is cut off says `hello` as quickly as any.
 */
export type Order = "as before" | "in turn";

export interface DialListener {
  /** This socket is the first to have brought a frame. Its handlers are now the listener's to set. */
  handleWinner(socket: Socket, frame: string): void;
  handleFailure(why: string): void;
}

/** Dials one `host:port`, and keeps its last good addresses for when the name server is down. */
export class Dialler {
  private found: string[] = [];
  private worked?: string;
  /** The addresses that have been dialled, the latest last. */
  private dialled: string[] = [];
  private lookUp?: { answer: Promise<unknown>; askedAt: number };
  private lookUpFault?: string;
  private hasDialled = false;

  constructor(private readonly url: string) {}

  /** Tells the listener of one outcome, unless the function that it returns is called first. */
  dial(options: Options, order: Order, listener: DialListener): () => void {
    const host = new URL(this.url).hostname;
    const isName = !/^(\[.*|[\d.]+)$/.test(host);
    const extraMs = isName && !platform.lookUp && !this.hasDialled ? BROWSER_LOOK_UP_MS : 0;
    this.hasDialled = true;

    const attempts = new Set<Socket>();
    let untried: (string | undefined)[] = [undefined];
    let headStartMs = FIRST_HEAD_START_MS;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isOver = false;
    const end = () => {
      isOver = true;
      clearTimeout(timer);
      attempts.forEach(drop);
    };
    const fail = (why: string) => {
      if (isOver) return;
      end();
      listener.handleFailure(why);
    };
    const wait = (ms: number, then: () => void) => {
      clearTimeout(timer);
      timer = setTimeout(then, ms);
    };
    const tryNext = () => {
      if (isOver) return;
      const ip = untried.shift();
      if (ip) this.dialled = [...this.dialled.filter((it) => it !== ip && this.found.includes(it)), ip];
      const socket = platform.openSocket(this.url, "loom.json", options, ip);
      attempts.add(socket);
      const lose = (why: string) => {
        if (isOver || !attempts.delete(socket)) return;
        drop(socket);
        if (untried.length > 0) tryNext();
        else if (attempts.size === 0) fail(why);
      };
      socket.onerror = (event) => lose((event as ErrorEvent).message ?? "the connection failed");
      socket.onclose = (event) => lose(event.reason || "closed by the node");
      socket.onmessage = (event) => {
        if (isOver || !attempts.delete(socket)) return;
        this.worked = ip;
        end();
        listener.handleWinner(socket, event.data);
      };
      if (untried.length === 0) return wait(OPENING_TIMEOUT_MS + extraMs, () => fail("no `hello` came"));
      wait(headStartMs, () => {
        headStartMs = Math.min(2 * headStartMs, MAX_HEAD_START_MS);
        tryNext();
      });
    };

    if (!isName || !platform.lookUp) {
      tryNext();
      return end;
    }
    const { answer, askedAt } = this.refresh(platform.lookUp, host);
    new Promise((goOn) => {
      answer.then(goOn);
      const ms = this.found.length > 0 ? askedAt + LOOK_UP_GRACE_MS - performance.now() : LOOK_UP_TIMEOUT_MS;
      wait(Math.max(ms, 0), () => goOn(undefined));
    })
      .then(() => {
        untried = this.candidates(order);
        if (untried.length > 0) tryNext();
        else fail(this.lookUpFault ?? "the name server has not answered");
      })
      .catch((fault) => fail(String(fault)));
    return end;
  }

  private refresh(lookUp: (host: string) => Promise<string[]>, host: string) {
    return (this.lookUp ??= {
      askedAt: performance.now(),
      answer: lookUp(host)
        .then(
          (found) => ([this.found, this.lookUpFault] = [alternateFamilies(found), undefined]),
          (fault) => (this.lookUpFault = String(fault)),
        )
        .finally(() => (this.lookUp = undefined)),
    });
  }

  /** If the name has left the address that has worked, that comes last, since a name server can be wrong. */
  private candidates(order: Order): string[] {
    const worked = this.worked === undefined ? [] : [this.worked];
    const first =
      order === "in turn"
        ? [...this.found].sort((a, b) => this.dialled.indexOf(a) - this.dialled.indexOf(b))
        : worked.filter((ip) => this.found.includes(ip));
    return [...new Set([...first, ...this.found, ...worked])];
  }
}

/** In Node, an orderly close would keep the process alive while it waits for a dead node's answer. */
export function drop(socket: Socket & { terminate?(): void }): void {
  if (socket.terminate) socket.terminate();
  else socket.close();
}

/** A broken route takes all addresses of one family. */
function alternateFamilies(found: string[]): string[] {
  const isLikeFirst = (ip: string) => ip.includes(":") === found[0]!.includes(":");
  const [first, second] = [found.filter(isLikeFirst), found.filter((ip) => !isLikeFirst(ip))];
  return found.flatMap((_, at) => [first[at] ?? [], second[at] ?? []].flat());
}
