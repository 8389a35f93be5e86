// Lays out and paints the heat map. It is a canvas because 60,000 elements would not scroll, let alone update.

import type { TreeEntry } from "../data/answers";
import { labelsAmong, lastSegment, rounded } from "../data/names";
import { type Box, Grid, type Group } from "../data/tree";
import { ALARM, heatColour, type Palette, warmth } from "./colours";

export interface Tile {
  group: Group;
  box: Box;
  /** The height of its caption; 0 if there is no room for one. */
  caption: number;
  cells: Grid;
}

export interface Look {
  by: "load" | "node";
  hottest: number;
  palette: Palette;
  down: Set<string>;
  /** If set, what other nodes serve is dimmed. */
  node?: string;
  selected?: string;
}

const SHARE_BAR = 4;
/** Below this size a cell is lost among its neighbours, so the hottest few get a ring. */
const TINY_CELL = 6;
const RINGED = 5;

export class Layout {
  readonly tiles: Tile[];
  private grid: Grid;

  constructor(groups: Group[], width: number, height: number) {
    this.grid = new Grid({ x: 0, y: 0, width, height }, groups.length);
    this.tiles = groups.map((group, index) => {
      const outer = this.grid.box(index);
      const gap = Math.min(6, outer.width / 24);
      const box = { x: outer.x + gap, y: outer.y + gap, width: outer.width - 2 * gap, height: outer.height - 2 * gap };
      const caption = box.width > 110 && box.height > 70 ? 28 : box.width > 34 && box.height > 30 ? 12 : 0;
      const cells = new Grid({ ...box, y: box.y + caption, height: box.height - caption }, group.cells.length);
      return { group, box, caption, cells };
    });
  }

  get columns(): number {
    return this.grid.columns;
  }

  /** Cells too small to aim at stand for their group. */
  at(x: number, y: number): { group: Group; cell?: TreeEntry; tiny: boolean } | undefined {
    const tile = this.tiles[this.grid.indexAt(x, y) ?? -1];
    if (!tile) return undefined;
    const cell = tile.group.cells[tile.cells.indexAt(x, y) ?? -1];
    return { group: tile.group, cell, tiny: tile.cells.box(0).width < TINY_CELL };
  }
}

export function paint(pen: CanvasRenderingContext2D, { tiles }: Layout, look: Look): void {
  const labelOfTile = labelsAmong(tiles.map((tile) => tile.group.context));
  const scale = pen.getTransform().a;
  const stripes = alarmStripes(pen);
  const snap = (value: number) => Math.round(value * scale) / scale;
  const fill = (entry: TreeEntry, { x, y, width, height }: Box, label: (path: string) => string) => {
    const warm = warmth(entry.events_per_s, look.hottest);
    const node = entry.node ?? "";
    const down = !node || look.down.has(node);
    const gap = width > 14 ? 2 : width > TINY_CELL ? 1 : 0;
    pen.fillStyle = down ? stripes : look.by === "load" ? heatColour(warm) : (look.palette.get(node) ?? "gray");
    pen.globalAlpha =
      look.node && look.node !== entry.node ? 0.15 : look.by === "node" && !down ? 0.45 + 0.55 * warm : 1;
    pen.fillRect(snap(x), snap(y), snap(x + width) - snap(x) - gap, snap(y + height) - snap(y) - gap);
    const bright = pen.globalAlpha > 0.2 && !down && (look.by === "node" || warm > 0.75);
    const ink = bright ? "#14101c" : "#eef1fb";
    pen.globalAlpha = 1;
    if (width > 36 && height > 24) write(pen, label(entry.context), x + 5, y + 14, 10, ink, width - 10);
    if (node && width > 36 && height > 36) {
      // Large cells name their node, so that one view shows both the heat and its spread.
      pen.fillStyle = "#0b0e17b0";
      pen.beginPath();
      pen.roundRect(x + 3, y + height - 19, Math.min(width - 8, 10 + 6 * node.length), 14, 4);
      pen.fill();
      write(pen, node, x + 8, y + height - 8.5, 10, look.palette.get(node) ?? "gray", width - 18);
    }
    if (entry.context === look.selected) {
      pen.strokeStyle = "white";
      pen.lineWidth = 2;
      pen.strokeRect(x, y, width - gap, height - gap);
    }
  };

  const lost: { load: number; box: Box }[] = [];
  for (const tile of tiles) {
    const { group, box, cells } = tile;
    if (group.cells.length === 0) fill(group, box, labelOfTile);
    else if (tile.caption) paintCaption(pen, tile, look, labelOfTile(group.context));
    const labelOfCell = labelsAmong(group.cells.map((cell) => cell.context));
    group.cells.forEach((cell, index) => {
      const box = cells.box(index);
      fill(cell, box, labelOfCell);
      if (box.width < TINY_CELL && cell.events_per_s > look.hottest / 20) lost.push({ load: cell.events_per_s, box });
    });
  }
  for (const { box } of lost.sort((a, b) => b.load - a.load).slice(0, RINGED)) {
    pen.strokeStyle = "#ffe88c";
    pen.lineWidth = 1.5;
    pen.beginPath();
    pen.arc(box.x + box.width / 2, box.y + box.height / 2, 7, 0, 2 * Math.PI);
    pen.stroke();
  }
}

/** For what lives on a dead node, or on a shard that does not answer. Plain red would pass for heat. */
function alarmStripes(pen: CanvasRenderingContext2D): CanvasPattern {
  const swatch = new OffscreenCanvas(6, 6);
  const brush = swatch.getContext("2d")!;
  brush.fillStyle = ALARM;
  for (let at = 0; at < 6; at++) for (const x of [at, at - 6]) brush.fillRect(x, at, 3, 1);
  return pen.createPattern(swatch, "repeat")!;
}

/** The group's name and load, over a bar that shows which nodes carry that load. */
function paintCaption(pen: CanvasRenderingContext2D, { group, box, caption }: Tile, look: Look, label: string): void {
  const name = lastSegment(group.context);
  if (caption < 20) return write(pen, label, box.x, box.y + 9, 9, "#8792ad", box.width);

  const shares = new Map<string | null, number>();
  for (const cell of group.cells) shares.set(cell.node, (shares.get(cell.node) ?? 0) + cell.events_per_s + 1e-6);
  const total = [...shares.values()].reduce((a, b) => a + b);
  let x = box.x;
  for (const [node, colour] of look.palette) {
    const width = ((shares.get(node) ?? 0) / total) * (box.width - 2);
    pen.fillStyle = look.down.has(node) ? ALARM : colour;
    pen.fillRect(x, box.y + caption - SHARE_BAR - 5, width, SHARE_BAR);
    x += width;
  }
  write(pen, name, box.x, box.y + 12, 12, "#e6ebf7", box.width * 0.6);
  pen.textAlign = "right";
  const spread = box.width > 220 ? ` on ${shares.size === 1 ? [...shares.keys()][0] : `${shares.size} nodes`}` : "";
  write(
    pen,
    group.node && !shares.has(null) ? `${rounded(group.events_per_s)}/s${spread}` : "load unknown",
    box.x + box.width - 2,
    box.y + 12,
    11,
    "#8792ad",
    box.width / 2,
  );
  pen.textAlign = "left";
}

function write(
  pen: CanvasRenderingContext2D,
  text: string,
  x: number,
  y: number,
  size: number,
  colour: string,
  most: number,
): void {
  pen.font = `500 ${size}px Inter, system-ui, sans-serif`;
  pen.fillStyle = colour;
  pen.fillText(text, x, y, most);
}
