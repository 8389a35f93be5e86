// Two levels of the tree beneath one context, and where each goes on the map.
//
// Tiles keep their size and place whatever the load, unlike a treemap's: the eye can then follow one room while the
// colours change.

import type { Gathered, Tree, TreeEntry } from "./answers";
import { byName, parentOf } from "./names";

/** The cluster may leave idle contexts out. They stay on the map, cold, for this long. */
const REMEMBER_MS = 120_000;

export interface Cell extends TreeEntry {
  /** When the cluster last named it. */
  at: number;
}

export interface Group extends Cell {
  cells: Cell[];
}

export interface Level extends Gathered {
  /** In name order, as are their cells. */
  groups: Group[];
  truncated: boolean;
}

export function absorb(last: Level | undefined, root: string, tree: Tree, now: number): Level {
  const { entries, ...rest } = tree;
  const byOwner = new Map<string, Cell[]>();
  for (const { context, node, events_per_s, placed } of entries) {
    if (context === root) continue;
    const owner = parentOf(context);
    if (!byOwner.has(owner)) byOwner.set(owner, []);
    byOwner.get(owner)!.push({ context, node, events_per_s, placed, at: now });
  }
  const isWhole = !tree.missing?.length && !tree.missing_shards?.length;

  const childrenOf = (owner: string, ownersNode: string | null, earlier: Cell[] = []): Cell[] => {
    const named = new Map(byOwner.get(owner)?.map((cell) => [cell.context, cell]));
    const children: Cell[] = [];
    for (const cell of earlier) {
      const fresh = named.get(cell.context);
      named.delete(cell.context);
      // A context that is left out is idle and lives with its owner, unless its own shard may be the silent one.
      const node = cell.placed && !isWhole ? null : ownersNode;
      if (fresh) children.push(fresh);
      else if (node === null || now - cell.at < REMEMBER_MS) children.push({ ...cell, node, events_per_s: 0 });
    }
    return named.size ? [...children, ...named.values()].sort((a, b) => byName(a.context, b.context)) : children;
  };

  const earlierCells = new Map(last?.groups.map((group) => [group.context, group.cells]));
  const rootsNode = entries.find((entry) => entry.context === root)?.node ?? null;
  const groups = childrenOf(root, rootsNode, last?.groups).map((group) => ({
    ...group,
    cells: childrenOf(group.context, group.node, earlierCells.get(group.context)),
  }));
  return { ...rest, groups };
}

export interface Box {
  x: number;
  y: number;
  width: number;
  height: number;
}

/** Equal boxes that fill an area, as nearly square as they can be. */
export class Grid {
  readonly columns: number = 1;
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
