// Two levels of the tree beneath one context, and where each goes on the map.
//
// Tiles keep their size and place whatever the load, unlike a treemap's: the eye can then follow one room while the
// colours change.

import type { Tree, TreeEntry } from "./api";
import { byName, parentOf } from "./names";

/** The cluster may leave idle contexts out. They stay on the map, cold, for this long. */
const REMEMBER_MS = 120_000;

export interface Group extends TreeEntry {
  cells: TreeEntry[];
}

export interface Level {
  groups: Group[];
  /** Every context, in name order, and when it was last reported. */
  known: Map<string, { entry: TreeEntry; at: number }>;
  truncated: boolean;
}

export function absorb(last: Level | undefined, root: string, tree: Tree, now: number): Level {
  let known: Level["known"] = new Map();
  for (const [path, { entry, at }] of last?.known ?? []) {
    if (now - at < REMEMBER_MS) known.set(path, { entry: { ...entry, events_per_s: 0 }, at });
  }
  const before = known.size;
  for (const entry of tree.entries) {
    if (entry.context === root) continue;
    const owner = parentOf(entry.context);
    if (owner !== root && !known.has(owner)) known.set(owner, { entry: { ...entry, context: owner }, at: now });
    known.set(entry.context, { entry, at: now });
  }
  if (known.size > before) known = new Map([...known].sort(([a], [b]) => byName(a, b)));

  const groups = new Map<string, Group>();
  for (const [path, { entry, at }] of known) {
    const owner = groups.get(parentOf(path));
    // A context that is left out lives with its owner.
    if (owner) owner.cells.push(at === now ? entry : { ...entry, node: owner.node });
    else if (parentOf(path) === root) groups.set(path, { ...entry, cells: [] });
  }
  return { groups: [...groups.values()], known, truncated: tree.truncated };
}

export interface Box {
  x: number;
  y: number;
  width: number;
  height: number;
}

/** Equal boxes that fill an area, as nearly square as they can be. */
export class Grid {
  private columns = 1;
  private width: number;
  private height: number;

  constructor(
    private area: Box,
    private count: number,
  ) {
    const side = (columns: number) => Math.min(area.width / columns, area.height / Math.ceil(count / columns));
    for (let columns = 2; columns <= count; columns++) if (side(columns) > side(this.columns)) this.columns = columns;
    this.width = area.width / this.columns;
    this.height = area.height / Math.max(1, Math.ceil(count / this.columns));
  }

  box(index: number): Box {
    const { area, columns, width, height } = this;
    return { x: area.x + (index % columns) * width, y: area.y + Math.floor(index / columns) * height, width, height };
  }

  indexAt(x: number, y: number): number | undefined {
    const column = Math.floor((x - this.area.x) / this.width);
    const index = Math.floor((y - this.area.y) / this.height) * this.columns + column;
    return column >= 0 && column < this.columns && index >= 0 && index < this.count ? index : undefined;
  }
}
