// The tree, two levels at a time: a tile for each child of the chosen context, and a cell for each grandchild.

import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { api, type Status, type Tree } from "../data/api";
import { lastSegment, lineage, plural, rounded } from "../data/names";
import { sparingly, usePoll } from "../data/poll";
import { absorb, type Level } from "../data/tree";
import { HEAT_SHADES, type Palette, scaleFor } from "./colours";
import { Layout, type Look, paint } from "./paint";
import { useSize } from "./size";

interface Props {
  status: Status;
  palette: Palette;
  node?: string;
  selected: string;
  select: (path: string) => void;
}

export function HeatMap({ status, palette, node, selected, select }: Props) {
  const [root, setRoot] = useState("/");
  const [by, setBy] = useState<Look["by"]>("load");
  const [pointer, setPointer] = useState<{ x: number; y: number }>();
  const [frame, { width, height }] = useSize();
  const canvas = useRef<HTMLCanvasElement>(null);

  const { value: level, error } = usePoll<Level>(root, sparingly(status.nodes.length), async (last) => {
    const tree = await api.get<Tree>(`/v1/tree?context=${encodeURIComponent(root)}&depth=2`);
    return absorb(last, root, tree, Date.now());
  });
  const layout = useMemo(() => new Layout(level?.groups ?? [], width, height), [level, width, height]);
  const hottest = useMemo(() => {
    const shown = level?.groups.flatMap((group) => (group.cells.length ? group.cells : [group])) ?? [];
    return scaleFor(shown.reduce((most, entry) => Math.max(most, entry.events_per_s), 0));
  }, [level]);
  const down = status.nodes.filter((node) => node.state === "down").map((node) => node.name);

  useEffect(() => {
    if (!width || !height) return;
    const element = canvas.current!;
    element.width = width * devicePixelRatio;
    element.height = height * devicePixelRatio;
    const pen = element.getContext("2d")!;
    pen.scale(devicePixelRatio, devicePixelRatio);
    paint(pen, layout, { by, hottest, palette, down: new Set(down), node, selected });
  }, [layout, by, palette, down.join(), node, selected]);

  const open = (path: string) => {
    setRoot(path);
    select(path);
  };
  const click = (event: MouseEvent) => {
    const hit = layout.at(event.offsetX, event.offsetY);
    if (hit?.cell && !hit.tiny) select(hit.cell.context);
    else if (hit) (hit.group.cells.length ? open : select)(hit.group.context);
  };
  const hit = pointer && layout.at(pointer.x, pointer.y);
  const hovered = hit?.cell ?? hit?.group;

  return (
    <section class="map" aria-label="Contexts">
      <header>
        <h2>Contexts</h2>
        <nav class="crumbs">
          {lineage(root).map((path) => (
            <button disabled={path === root} onClick={() => open(path)}>
              {lastSegment(path)}
            </button>
          ))}
        </nav>
        <span class="quiet grow">
          {level && `${level.truncated ? "the busiest " : ""}${plural(level.known.size, "context")}`}
          {error && level && " · not up to date"}
        </span>
        {by === "load" && (
          <span class="quiet scale">
            0 <i style={{ background: `linear-gradient(to right, ${HEAT_SHADES.join()})` }} /> {rounded(hottest)}/s
          </span>
        )}
        <span class="toggle" role="group" aria-label="Colour by">
          {(["load", "node"] as const).map((mode) => (
            <button aria-pressed={by === mode} onClick={() => setBy(mode)}>
              by {mode}
            </button>
          ))}
        </span>
      </header>
      <div class="frame" ref={frame}>
        <canvas
          ref={canvas}
          role="img"
          aria-label={`Heat map of the contexts beneath ${root}`}
          onMouseMove={(event) => setPointer({ x: event.offsetX, y: event.offsetY })}
          onMouseLeave={() => setPointer(undefined)}
          onClick={click}
        />
        {!level?.groups.length && (
          <p class="empty">{level ? "No context here has been busy yet." : (error?.message ?? "Asking the nodes…")}</p>
        )}
        {pointer && hovered && (
          <div
            class="tip"
            role="tooltip"
            style={{ left: `${Math.min(pointer.x + 14, width - 250)}px`, top: `${pointer.y + 16}px` }}
          >
            <code>{hovered.context}</code>
            {rounded(hovered.events_per_s)} events/s on {hovered.node}
          </div>
        )}
      </div>
    </section>
  );
}
