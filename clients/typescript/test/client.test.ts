// What the client puts on the wire, against nodes that do exactly what each test says, on a fake clock.

import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Client, type Options } from "../src/index.js";
import { type Socket, platform } from "../src/dialler.js";

/** Far from any test machine's own clock. */
const CLUSTER_TIME = 1e12;

type Message = Record<string, any>;

class Connection {
  onmessage?: (event: { data: string }) => void;
  onclose?: (event: { reason: string }) => void;
  isSilent = false;
  isClosed = false;
  pings = 0;
  private received: Message[] = [];

  constructor(readonly url: string) {
    queueMicrotask(() => (url.includes("dead") ? this.drop() : this.hello()));
  }

  send(frame: string): void {
    for (const message of JSON.parse(frame)) {
      this.pings += Number(message.op === "ping");
      if (message.op === "ping") queueMicrotask(() => this.hello());
      else this.received.push(message);
    }
  }

  close(): void {
    this.isClosed = true;
  }

  drop(): void {
    this.onclose?.({ reason: "dropped" });
  }

  /** What the client has sent since the last look, once `ms` have passed. */
  async take(ms = 0): Promise<Message[]> {
    await vi.advanceTimersByTimeAsync(ms);
    return this.received.splice(0);
  }

  tell(...messages: Message[]): void {
    if (!this.isSilent) this.onmessage?.({ data: JSON.stringify(messages) });
  }

  reply({ client, seq }: Message, fields: Message): void {
    this.tell({ op: "reply", client, seq, stamp: "s", ...fields });
  }

  emit(from: number, to: number): void {
    for (let n = from; n <= to; n++) this.tell({ op: "output", context: "/", n, stamp: "s", data: n });
  }

  private hello(): void {
    this.tell({ op: "hello", node: "n", time: CLUSTER_TIME + performance.now() });
  }
}

const UNAVAILABLE = { error: { code: "unavailable", message: "", retry: true, after_ms: 50 } };
let connections: Connection[];

beforeEach(() => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance"] });
  connections = [];
  platform.openSocket = (url) => connections[connections.push(new Connection(url)) - 1] as unknown as Socket;
});

afterEach(() => void vi.useRealTimers());

async function start(options: Partial<Options> = {}) {
  const client = await Client.connect({ addresses: ["a:1", "b:1"], ...options });
  return { client, session: client.session(), node: connections.at(-1)! };
}

async function subscribe(client: Client, node: Connection, next: number) {
  const subscribing = client.subscribe("/");
  expect(await node.take()).toEqual([{ op: "guide" }, { op: "subscribe", context: "/", cluster: 0 }]);
  node.tell({ op: "subscribed", context: "/", next });
  return subscribing;
}

test("unanswered calls are repeated unchanged, once, and in order", async () => {
  const { session, node } = await start();
  const args = { x: 1 };
  const answers = [1, 2, 3].map(() => session.call("/", "e", args));
  const [first, second, third] = await node.take();
  expect(first).toMatchObject({ seq: 1, at: CLUSTER_TIME });
  args.x = 2;

  node.reply(second!, { ok: 2 });
  node.reply(first!, UNAVAILABLE);
  node.reply(third!, UNAVAILABLE);
  void session.call("/", "e", {});
  expect(await node.take(49)).toEqual([]);
  const again = await node.take(1);
  expect(again).toEqual([first, third, expect.objectContaining({ seq: 4 })]);
  node.reply(first!, { ok: 1 });
  expect(await answers[0]).toEqual({ value: 1, stamp: "s" });

  node.drop();
  await node.take();
  expect(await connections[1]!.take()).toEqual([
    { ...third, ack: 2 },
    { ...again[2], ack: 2 },
  ]);
  connections[1]!.reply(third!, { rejected: { code: "no", message: "" } });
  await expect(answers[2]).rejects.toMatchObject({ name: "Rejected", code: "no", stamp: "s" });
});

test("a node is left after a second of silence, and not while it answers pings", async () => {
  const changes: boolean[] = [];
  const { session, node } = await start({ onConnectionChange: (connected) => changes.push(connected) });
  await node.take(10_000);
  expect(node.isClosed).toBe(false);
  node.isSilent = true;
  void session.call("/", "e", {});
  await node.take(1000);
  expect(await connections[1]!.take()).toMatchObject([{ seq: 1 }]);
  expect(changes).toEqual([true, false, true]);
});

test("an idle connection is pinged about once a second, and a silent one only once", async () => {
  const { node } = await start();
  await node.take(10_000);
  expect(node.pings).toBeLessThanOrEqual(11);
  [node.isSilent, node.pings] = [true, 0];
  await node.take(2000);
  expect([node.pings, node.isClosed]).toEqual([1, true]);
});

test("while no other node answers, a silent one is kept and few are dialled", async () => {
  const { session, node } = await start({ addresses: Array.from({ length: 50 }, (_, port) => `a:${port}`) });
  platform.openSocket = (url) => {
    const hanging = Object.assign(new Connection(url), { isSilent: true });
    return connections[connections.push(hanging) - 1] as unknown as Socket;
  };
  node.isSilent = true;
  const answer = session.call("/", "e", {});
  const [call] = await node.take(5000);
  expect(connections.length).toBeLessThanOrEqual(6);
  node.isSilent = false;
  node.reply(call!, { ok: 1 });
  expect(await answer).toMatchObject({ value: 1 });
});

test("after a move that did not help, the next node is given longer", async () => {
  const { session, node } = await start();
  node.isSilent = true;
  void session.call("/", "e", {});
  await node.take(1000);
  const next = Object.assign(connections[1]!, { isSilent: true });
  await next.take(3500);
  expect(next.isClosed).toBe(false);
  await next.take(1000);
  expect(next.isClosed).toBe(true);
});

test("a node that only refuses is left", async () => {
  const { session, node } = await start();
  void session.call("/", "e", {});
  for (let ms = 0; ms < 3000; ms += 10) for (const call of await node.take(10)) node.reply(call, UNAVAILABLE);
  expect(await connections[1]!.take()).toMatchObject([{ seq: 1 }]);
});

test("via is followed only with nothing in flight", async () => {
  const { session, node } = await start();
  const call = () => void session.call("/", "e", {});
  [1, 2].forEach(call);
  const [first, second] = await node.take();
  node.reply(first!, { ok: 1, via: "c:1" });
  await node.take();
  call();
  const [third] = await node.take();
  for (const open of [second!, third!]) node.reply(open, { ok: 1 });
  call();
  expect(connections[1]!.url).toBe("ws://c:1/v1/ws");
  expect(await connections[1]!.take()).toMatchObject([{ seq: 4, ack: 3 }]);
});

test("a context that changed owner is followed on request", async () => {
  const { session, node } = await start();
  const answer = session.callFollowing("/a:1", "e", {});
  node.reply((await node.take())[0]!, { rejected: { code: "no_such_context", message: "", moved_to: "/b:1/a:1" } });
  node.reply((await node.take())[0]!, { ok: 7 });
  expect(await answer).toMatchObject({ value: 7, path: "/b:1/a:1" });
});

test("a call that follows its context sends the arguments that it was made with", async () => {
  const { client, node } = await start();
  const args = { coins: 1 };
  void client
    .session()
    .callFollowing("/a:1", "e", args)
    .catch(() => {});
  args.coins = 2;
  node.reply((await node.take())[0]!, { rejected: { code: "no_such_context", message: "", moved_to: "/b:1/a:1" } });
  expect(await node.take()).toMatchObject([{ to: "/b:1/a:1", args: { coins: 1 } }]);
});

test("a subscription resumes where it stopped", async () => {
  const { client, node } = await start();
  const outputs = await subscribe(client, node, 41);
  await expect(client.subscribe("/")).rejects.toMatchObject({ code: "already_subscribed" });
  node.emit(40, 42);
  node.drop();
  await node.take();
  const next = connections[1]!;
  expect(await next.take()).toEqual([
    { op: "guide" },
    { op: "subscribe", context: "/", from: 43, incarnation: 0, cluster: 0 },
  ]);
  next.tell({ op: "subscribed", context: "/", next: 43 }, { op: "gap", context: "/", next: 97 });
  next.emit(97, 97);
  const seen = [];
  for await (const update of outputs) if (seen.push(update) === 4) break;
  expect(seen).toMatchObject([{ n: 41 }, { n: 42 }, { op: "gap", next: 97 }, { n: 97 }]);
  expect(await next.take(200)).toEqual([{ op: "unsubscribe", context: "/" }]);
});

test("a slow reader stops the flow and misses nothing", async () => {
  const { client, node } = await start();
  const outputs = await subscribe(client, node, 1);
  node.emit(1, 10_000);
  expect(await node.take(1000)).toMatchObject([{ op: "unsubscribe" }]);
  for (let n = 1; n <= 8192; n++) expect((await outputs.next()).value.n).toBe(n);
  expect(await node.take(200)).toMatchObject([{ op: "subscribe", from: 8193 }]);
});

test("a subscription ends after its last output, and says where its context went", async () => {
  const { client, node } = await start();
  const subscribing = client.subscribe("/");
  node.tell({ op: "subscribed", context: "/", next: 1, incarnation: 3 });
  const outputs = await subscribing;
  const error = { code: "no_such_context", message: "", retry: false, moved_to: "/b:1" };
  const end = { op: "error", context: "/", error, ended: true };
  await node.take();
  node.emit(1, 8193);
  for (let n = 1; n <= 8192; n++) await outputs.next();
  expect(await node.take(200)).toMatchObject([{ op: "unsubscribe" }, { from: 8193, incarnation: 3 }]);
  // The first end is that of the flow which was stopped.
  node.tell(end, { op: "subscribed", context: "/", next: 8193, incarnation: 3 });
  node.emit(8193, 8193);
  node.tell(end);
  expect((await outputs.next()).value.n).toBe(8193);
  await expect(outputs.next()).rejects.toMatchObject({ name: "Ended", code: "no_such_context", movedTo: "/b:1" });
});

test("a refused subscription fails", async () => {
  const { client, node } = await start();
  const subscribing = client.subscribe("/a:1");
  node.tell({ op: "error", context: "/a:1", error: { code: "forbidden", message: "", retry: false } });
  await expect(subscribing).rejects.toMatchObject({ name: "Refused", code: "forbidden" });
});

test("a token comes before the first call, over TLS, and is renewed at half its life", async () => {
  let made = 0;
  const token = () => `h.${btoa(JSON.stringify({ exp: (CLUSTER_TIME + performance.now()) / 1000 + 60 }))}.${made++}`;
  const { session, node } = await start({ token });
  void session.call("/", "e", {});
  const [auth, call] = await node.take();
  node.reply(call!, { ok: 1 });
  expect([node.url.slice(0, 4), auth!.op]).toEqual(["wss:", "auth"]);
  expect(await node.take(29_000)).toEqual([]);
  expect(await node.take(2000)).toMatchObject([{ op: "auth", token: expect.stringMatching(/\.1$/) }]);
});

test("calls wait while the source hangs or gives nothing, and go on when it gives a token", async () => {
  const fresh = () => `h.${btoa(JSON.stringify({ sub: "a", exp: (CLUSTER_TIME + performance.now()) / 1000 + 8 }))}.s`;
  const answers = [fresh, () => new Promise<string>(() => {}), () => undefined as never];
  const { session, node } = await start({ token: () => (answers.shift() ?? fresh)() });
  await node.take(7500);
  void session.call("/", "e", {});
  expect(await node.take(12_000)).toEqual([]);
  expect(await connections.at(-1)!.take()).toContainEqual(expect.objectContaining({ op: "call", seq: 1 }));
});

test("what can never be sent fails at once, and closing leaves nothing running", async () => {
  await expect(start({ addresses: ["dead:1", "dead:2"] })).rejects.toMatchObject({ code: "unreachable" });
  const { client, session } = await start({ addresses: ["dead:1", "a:1"] });
  await expect(session.call('/a:"', "e", {})).rejects.toMatchObject({ code: "bad_request" });
  await expect(session.call("/", "e", "é".repeat(600_000))).rejects.toMatchObject({ code: "too_large" });
  const open = session.call("/", "e", {});
  client.close();
  await expect(open).rejects.toMatchObject({ code: "closed" });
  expect(vi.getTimerCount()).toBe(0);
});

test("a large integer is sent with all its digits, and a number that JSON lacks is refused", async () => {
  const { session, node } = await start();
  const send = vi.spyOn(node, "send");
  await expect(session.call("/", "e", { x: [NaN] })).rejects.toMatchObject({ code: "bad_request" });
  await expect(session.call("/", "e", { x: -Infinity })).rejects.toMatchObject({ code: "bad_request" });
  void session.call("/", "e", { id: 2n ** 53n + 1n });
  expect(await node.take()).toMatchObject([{ seq: 1 }]);
  expect(send.mock.lastCall![0]).toContain('"args":{"id":9007199254740993}');
});

test.each(["session", "connection"])("calls beyond the %s's window are held until their deadline", async (whose) => {
  const { session, node } = await start();
  void session.call("/", "e", {});
  if (whose === "connection") node.tell({ op: "window", calls: 1 });
  node.reply((await node.take())[0]!, { ok: 1, window: whose === "session" ? 1 : 100 });

  void session.call("/", "second", {});
  const hasty = expect(session.withDeadline(100).call("/", "hasty", {})).rejects.toMatchObject({ code: "given_up" });
  void session.call("/", "patient", {});
  const sent = await node.take(100);
  expect(sent).toMatchObject([{ event: "second" }]);
  await hasty;
  node.reply(sent[0]!, { ok: 2 });
  expect(await node.take()).toMatchObject([{ event: "patient", seq: 3, ack: 2 }]);
});

test.each([false, true])("a declined call is given up unless another copy is about: %s", async (hasOtherCopy) => {
  const { session, node } = await start();
  const answer = session.withDeadline(200).call("/", "e", {});
  let code: string | undefined;
  answer.catch((error) => (code = error.code));
  const [call] = await node.take();
  if (hasOtherCopy) {
    node.reply(call!, UNAVAILABLE);
    await node.take(50);
  }
  node.reply(call!, { error: { code: "overloaded", message: "", retry: true, after_ms: 500, taken: false } });
  void session.call("/", "next", {});
  expect(await node.take(499)).toEqual([]);
  expect(code).toBe(hasOtherCopy ? undefined : "given_up");
  expect((await node.take(1))[0]).toMatchObject(hasOtherCopy ? { seq: 1, ack: 0 } : { seq: 2, ack: 1 });
});

async function mirror(client: Client, node: Connection, view: unknown) {
  const opening = client.mirror("/a:1");
  expect(await node.take()).toEqual([{ op: "guide" }, { op: "mirror", id: 1, context: "/a:1" }]);
  node.tell({ op: "update", id: 1, changes: [[[], view]], stamp: "1" });
  return opening;
}

test("a mirror applies whole updates, resumes from the last, and tells only of real differences", async () => {
  const { client, node } = await start();
  const copy = await mirror(client, node, JSON.parse('{"units":{"__proto__":[1],"b":[2]},"tax":5}'));
  const told: unknown[] = [];
  copy.onChange(["units", "*"], (now, before, keys) => told.push([keys[1], now, before]));

  node.tell({ op: "update", id: 1, changes: [[["units", "b"]]] });
  expect(told).toEqual([]);
  const changes = [
    [["units", "constructor"], null],
    [["units", "__proto__"], [3]],
  ];
  node.tell({ op: "update", id: 1, changes, stamp: "2" }, { op: "update", id: 1, changes: [[["tax"]]] });
  expect(JSON.stringify(copy.view)).toBe('{"units":{"__proto__":[3],"constructor":null},"tax":5}');
  expect(told.splice(0)).toEqual([
    ["__proto__", [3], [1]],
    ["constructor", null, undefined],
    ["b", undefined, [2]],
  ]);

  const synced = copy.sync();
  node.drop();
  await node.take();
  expect(await connections[1]!.take()).toEqual([
    { op: "guide" },
    { op: "mirror", id: 2, context: "/a:1", from: "2" },
    { op: "sync", id: 2, n: 2 },
  ]);
  const snapshot = JSON.parse('{"units":{"__proto__":[3]},"tax":5}');
  connections[1]!.tell({ op: "update", id: 2, changes: [[[], snapshot]], stamp: "3", synced: 2 });
  await synced;
  expect(told).toEqual([["constructor", undefined, null]]);
});

test("a mirror reflects a call by its stamp or by a sync, follows its context, and says why it ended", async () => {
  const { client, node } = await start();
  const copy = await mirror(client, node, {});
  const shown = copy.reflect({ stamp: "2" });
  await node.take();
  node.tell({ op: "update", id: 1, changes: [], stamp: "2" });
  await shown;
  const unseen = copy.reflect({ stamp: "9" });
  expect(await node.take(50)).toEqual([{ op: "sync", id: 1, n: 1 }]);
  node.tell({ op: "update", id: 1, changes: [], stamp: "3", synced: 1 });
  await unseen;

  const error = { code: "no_such_context", message: "", retry: false };
  node.tell({ op: "error", id: 1, error: { ...error, moved_to: "/b:1/a:1" } });
  expect(await node.take()).toEqual([{ op: "mirror", id: 2, context: "/b:1/a:1" }]);
  node.tell({ op: "error", id: 2, error });
  expect(await copy.ended).toMatchObject({ name: "Ended", code: "no_such_context" });
});

test("connecting outlasts a node that is still fetching the token's key, but not one that never gets it", async () => {
  for (const [refusals, isConnected] of [
    [2, true],
    [Infinity, false],
  ] as const) {
    let dials = 0;
    platform.openSocket = (url) => {
      const node = new Connection(url);
      if (dials++ < refusals) node.send = () => queueMicrotask(() => node.tell({ op: "error", ...UNAVAILABLE }));
      return node as unknown as Socket;
    };
    const outcome = Client.connect({ addresses: ["a:1"], token: "t" }).then(
      (client) => (client.close(), true),
      () => false,
    );
    await vi.advanceTimersByTimeAsync(20_000);
    expect(await outcome).toBe(isConnected);
  }
});
