import { expect, test, vi } from "vitest";
import { fieldsOf, readArgs } from "../src/data/schema";
import { merged, type Happening } from "../src/data/activity";
import { labelsAmong } from "../src/data/names";
import { extended, secondsOf } from "../src/data/series";
import { absorb, Grid } from "../src/data/tree";

vi.hoisted(() => vi.stubGlobal("location", { host: "127.0.0.1:7700", pathname: "/" }));

const tree = (...entries: [string, string, number][]) => ({
  entries: entries.map(([context, node, events_per_s]) => ({ context, node, events_per_s })),
  truncated: false,
  missing: [],
});

test("a room that goes idle keeps its place for a while, cold and with its owner", () => {
  const first = absorb(undefined, "/", tree(["/r:1", "a", 9], ["/r:1/m:10", "a", 4], ["/r:1/m:2", "b", 5]), 0);
  const later = tree(["/r:1", "a", 4], ["/r:1/m:10", "a", 4]);
  expect(absorb(first, "/", later, 1000).groups[0]!.cells).toMatchObject(
    tree(["/r:1/m:2", "a", 0], ["/r:1/m:10", "a", 4]).entries,
  );
  expect(absorb(first, "/", later, 500_000).groups[0]!.cells).toHaveLength(1);
});

test("tiles are labelled with their kinds only where those differ", () => {
  const labels = (paths: string[]) => paths.map(labelsAmong(paths));
  expect(labels(["/r:1/room:1", "/r:1/room:2"])).toEqual(["1", "2"]);
  expect(labels(["/board:global", "/guild:global"])).toEqual(["board:global", "guild:global"]);
});

test("every box of a grid is found again by a point in it", () => {
  const grid = new Grid({ x: 5, y: 7, width: 300, height: 100 }, 23);
  for (let index = 0; index < 23; index++)
    expect(grid.indexAt(grid.box(index).x + 1, grid.box(index).y + 1)).toBe(index);
  expect(grid.indexAt(304, 106)).toBeUndefined();
});

test("a placed room that goes unreported while a shard is silent is unknown, and not idle", () => {
  const room = { context: "/r:1/m:2", node: "b", events_per_s: 5, placed: true };
  const rest = tree(["/", "a", 0], ["/r:1", "a", 0]);
  const first = absorb(undefined, "/", { ...rest, entries: [...rest.entries, room] }, 0);
  expect(absorb(first, "/", { ...rest, missing: ["b"] }, 500_000).groups[0]!.cells[0]!.node).toBeNull();
});

test("a second that was known stays so, and one that was not is filled in later", () => {
  const second = (at: number, rate: number | null) => ({
    at: at * 1000,
    events_per_s: rate,
    busiest_events_per_s: rate,
    p50_ms: null,
    p99_ms: null,
  });
  const first = extended(undefined, [second(100, 30), second(101, null)], 0);
  const later = extended(first, [second(100, null), second(101, 31), second(102, null), second(103, 0)], 104);
  const curve = secondsOf(later).map((at) => later.known.get(at)?.events_per_s);
  expect(curve.slice(-5)).toEqual([30, 31, undefined, 0, undefined]);
});

test("a burst of moves does not push out a failover", () => {
  const happening = (kind: Happening["kind"], at: number) => ({ kind, at, subject: "x", detail: "" });
  const moves = Array.from({ length: 1000 }, (_, at) => happening("move", at + 1));
  expect(merged([happening("failover", 0)], moves).at(-1)!.kind).toBe("failover");
});

test("a form sends names as strings, even those made of digits", () => {
  const properties = {
    gold: { type: "integer" },
    note: { type: ["string", "null"] },
    player: { $ref: "#/$defs/Name" },
  };
  const schema = { root: "world", contexts: {}, $defs: { Name: { type: "string" } } };
  const fields = fieldsOf(schema, { read_only: false, args: { properties, required: ["player", "gold"] } });
  expect(readArgs(fields, (name) => (name === "note" ? "" : "7"))).toEqual({ player: "7", gold: 7 });
  expect(() => readArgs(fields, () => "seven")).toThrow("gold must be a JSON integer");
});
