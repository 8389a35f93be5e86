// The tree, two levels at a time: a tile for each child of the chosen context, and a cell for each grandchild.

import type { JSX } from "preact";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { go, linkTo, type Place } from "../data/address";
import type { Tree } from "../data/answers";
import { api } from "../data/api";
import { exact, isPath, lastSegment, lineage, parentOf, plural, rounded } from "../data/names";
import type { KnownNode } from "../data/overview";
import { usePoll } from "../data/poll";
import { absorb, type Cell, type Group, type Level } from "../data/tree";
import { Choice, chosenOf } from "./Choice";
import { HEAT_SHADES, type Palette, scaleFor } from "./colours";
import { Layout, paint } from "./paint";
import { Nothing, Panel } from "./Panel";
import { useSize } from "./size";

const COLOURINGS = ["load", "node"] as const;
const TIP = { width: 250, height: 56 };

interface Props {
  nodes: KnownNode[];
  palette: Palette;
  place: Place;
  everyMs: number;
}

export function HeatMap({ nodes, palette, place, everyMs }: Props): JSX.Element {
  const root = place.map && isPath(place.map) ? place.map : "/";
  const by = chosenOf(COLOURINGS, place.colour);
  const node = palette.has(place.node ?? "") ? place.node : undefined;
  const [pointer, setPointer] = useState<{ x: number; y: number }>();
  /** The tile that the keyboard is at. */
  const [cursor, setCursor] = useState<number>();
  const [frame, { width, height }] = useSize();
  const canvas = useRef<HTMLCanvasElement>(null);

  const polled = usePoll<Level>(root, everyMs, async (last) =>
    absorb(last, root, await api.get<Tree>("tree", { context: root, depth: 2 }), Date.now()),
  );
  const level = polled.value;
  const layout = useMemo(() => new Layout(level?.groups ?? [], width, height), [level, width, height]);
  const { count, unknown, hottest } = useMemo(() => tally(level?.groups ?? []), [level]);
  const down = nodes.filter(({ state }) => state === "down" || state === "cut off").map(({ name }) => name);

  useEffect(() => {
    if (!width || !height) return;
    const element = canvas.current!;
    element.width = width * devicePixelRatio;
    element.height = height * devicePixelRatio;
    const pen = element.getContext("2d")!;
    pen.scale(devicePixelRatio, devicePixelRatio);
    paint(pen, layout, { by, hottest, palette, down: new Set(down), node, selected: place.context });
  }, [layout, by, palette, down.join(), node, place.context]);

  const choose = ({ context, cells }: Group): void => go(cells.length ? { map: context } : { context });
  const click = (event: MouseEvent): void => {
    const hit = layout.at(event.offsetX, event.offsetY);
    setCursor(undefined);
    if (hit?.cell && !hit.tiny) go({ context: hit.cell.context });
    else if (hit) choose(hit.group);
  };
  const tile = layout.tiles[cursor ?? -1];
  const press = (event: KeyboardEvent): void => {
    const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -layout.columns, ArrowDown: layout.columns }[event.key];
    if (step && !event.altKey && !event.metaKey) {
      if (!tile || layout.tiles[cursor! + step]) setCursor(tile ? cursor! + step : 0);
    } else if (event.key === "Enter" && tile) {
      if (tile.group.cells.length) setCursor(0);
      choose(tile.group);
    } else if (event.key === "Backspace") {
      setCursor(0);
      go({ map: parentOf(root) });
    } else return;
    event.preventDefault();
    setPointer(undefined);
  };
  const hit = pointer && layout.at(pointer.x, pointer.y);
  const hovered = hit ? (hit.cell ?? hit.group) : tile?.group;
  const anchor = hit ? pointer : tile?.box;

  const tools = (
    <>
      <nav class="paths" aria-label="Owners">
        {lineage(root).map((path) => (
          <a class="path" href={linkTo(path === root ? { context: path } : { map: path })}>
            {lastSegment(path)}
          </a>
        ))}
      </nav>
      <span class="quiet summary">
        {level && `${level.truncated ? "the busiest " : ""}${plural(count, "context")}`}
        {unknown > 0 && <span class="trouble"> · {exact(unknown)} not answering</span>}
      </span>
      {by === "load" && (
        <span class="quiet scale">
          0 <i style={{ background: `linear-gradient(to right, ${HEAT_SHADES.join()})` }} /> {rounded(hottest)}/s
        </span>
      )}
      <Choice label="Colour" part="colour" options={COLOURINGS} chosen={by} />
    </>
  );
  return (
    <Panel title="Contexts" class="map" polled={polled} tools={tools}>
      <div class="frame" ref={frame}>
        <canvas
          ref={canvas}
          role="application"
          tabIndex={0}
          aria-label={`Map of the contexts beneath ${root}. The arrow keys move, Enter opens, and Backspace goes up.`}
          onMouseMove={(event) => setPointer({ x: event.offsetX, y: event.offsetY })}
          onMouseLeave={() => setPointer(undefined)}
          onClick={click}
          onKeyDown={press}
          onFocus={(event) => event.currentTarget.matches(":focus-visible") && setCursor(0)}
          onBlur={() => setCursor(undefined)}
        />
        {!level?.groups.length && <Nothing polled={polled}>No context here has been busy yet.</Nothing>}
        {tile && <i class="cursor" style={pixels(tile.box.x, tile.box.y, tile.box)} />}
        <div aria-live="polite">
          {anchor && hovered && (
            <div
              class="tip"
              role="tooltip"
              style={pixels(Math.min(anchor.x + 14, width - TIP.width), Math.min(anchor.y + 16, height - TIP.height))}
            >
              <code>{hovered.context}</code>
              {hovered.node
                ? `${rounded(hovered.events_per_s)} events/s on ${hovered.node}`
                : "Its shard does not answer."}
            </div>
          )}
        </div>
      </div>
    </Panel>
  );
}

function pixels(left: number, top: number, size?: { width: number; height: number }): string {
  return `left: ${left}px; top: ${top}px;${size ? `width: ${size.width}px; height: ${size.height}px` : ""}`;
}

function tally(groups: Group[]): { count: number; unknown: number; hottest: number } {
  let [count, unknown, most] = [0, 0, 0];
  const add = (cell: Cell, isPainted: boolean): void => {
    count += 1;
    unknown += Number(cell.node === null);
    if (isPainted) most = Math.max(most, cell.events_per_s);
  };
  for (const group of groups) {
    add(group, group.cells.length === 0);
    for (const cell of group.cells) add(cell, true);
  }
  return { count, unknown, hottest: scaleFor(most) };
}
