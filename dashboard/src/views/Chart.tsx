// Curves over the last minutes, with failures and moves marked.

import type { JSX } from "preact";
import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { Happening } from "../data/activity";
import type { Second } from "../data/answers";
import { clock } from "../data/names";
import type { Polled } from "../data/poll";
import { type History, secondsOf } from "../data/series";
import { ALARM } from "./colours";
import { Panel } from "./Panel";
import { useSize } from "./size";

export interface Line {
  label: string;
  colour: string;
  figure: keyof Second;
}

interface Props {
  title: string;
  history: Polled<History>;
  lines: Line[];
  show: (value: number) => string;
  /** For latency, where one failover would flatten everything else. */
  logarithmic?: boolean;
  marks: Happening[];
}

export function Chart({ title, history, lines, show, logarithmic, marks }: Props): JSX.Element {
  const [frame, size] = useSize();
  const plot = useRef<uPlot>(null);
  const readouts = useRef<(HTMLElement | null)[]>([]);
  const latestMarks = useRef(marks);
  const latestRows = useRef<(Second | undefined)[]>([]);
  latestMarks.current = marks;

  useEffect(() => {
    const axis = { stroke: "#8792ad", font: "11px Inter, system-ui, sans-serif", ticks: { show: false } };
    const readOut = (chart: uPlot) =>
      readouts.current.forEach((readout, line) => {
        const values = chart.data[line + 1]!;
        const value = values[chart.cursor.idx ?? values.length - 1];
        readout!.textContent = value == null ? "–" : show(value);
      });
    const options: uPlot.Options = {
      ...size,
      padding: [8, 28, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
      scales: { y: logarithmic ? { distr: 3, range: decades } : { range: (_, __, most) => [0, (most || 1) * 1.1] } },
      axes: [
        { ...axis, size: 24, space: 90, grid: { show: false }, values: (_, at) => at.map((s) => clock(s * 1000)) },
        {
          ...axis,
          size: 54,
          space: 28,
          grid: { stroke: "#1f2638", width: 1 },
          values: (_, ticks) => ticks.map(show),
          ...(logarithmic && { splits: (_, __, least, most) => powersOfTen(least, most), filter: (_, ticks) => ticks }),
        },
      ],
      series: [
        {},
        ...lines.map(({ colour }, line) => {
          const fill = line === 0 && !logarithmic ? `${colour}22` : undefined;
          return {
            stroke: colour,
            fill,
            width: 1.6,
            points: { show: false, size: 3, fill: colour, filter: lonePoints },
          };
        }),
      ],
      hooks: {
        draw: [
          (chart) => paintGaps(chart, latestRows.current),
          (chart) => paintMarks(chart, latestMarks.current),
          readOut,
        ],
        setCursor: [readOut],
      },
    };
    plot.current = new uPlot(options, [[], ...lines.map(() => [])], frame.current!);
    return () => plot.current?.destroy();
  }, []);
  useEffect(() => plot.current?.setSize(size), [size]);
  const seconds = history.value ? secondsOf(history.value) : [];
  const rows = seconds.map((second) => history.value?.known.get(second));
  const unknown = rows.filter((row) => !row).length;
  latestRows.current = rows;
  useEffect(
    () => plot.current?.setData([seconds, ...lines.map(({ figure }) => rows.map((row) => row?.[figure] ?? null))]),
    [history.value],
  );

  const legend = lines.map(({ label, colour }, line) => (
    <span class="quiet">
      <i class="dot" style={{ background: colour }} /> {label}{" "}
      <b ref={(element) => void (readouts.current[line] = element)} />
    </span>
  ));
  return (
    <Panel title={title} class="chart" polled={history} tools={legend}>
      <div
        class="frame"
        ref={frame}
        role="img"
        data-seconds={`${seconds[0]} ${seconds.at(-1)}`}
        aria-label={`The last ${seconds.length} s, of which ${unknown} are unknown`}
      />
    </Panel>
  );
}

function decades(_: uPlot, least: number | null, most: number | null): [number, number] {
  const from = Math.max(-2, Math.floor(Math.log10(least || 1)));
  return [10 ** from, 10 ** Math.max(from + 2, Math.ceil(Math.log10(most || 1)))];
}

function powersOfTen(least: number, most: number): number[] {
  return Array.from({ length: Math.round(Math.log10(most / least)) + 1 }, (_, power) => least * 10 ** power);
}

/** A known second between two unknown ones makes no line, so it gets a dot. */
function lonePoints(chart: uPlot, series: number): number[] {
  const values = Array.from(chart.data[series]!);
  return values.flatMap((value, at) => (value != null && values[at - 1] == null && values[at + 1] == null ? [at] : []));
}

/** Shades the seconds that are unknown. */
function paintGaps({ ctx: pen, bbox }: uPlot, rows: (Second | undefined)[]): void {
  const edge = (index: number) => Math.round(bbox.width * Math.max(0, Math.min(1, (index - 0.5) / (rows.length - 1))));
  pen.save();
  pen.fillStyle = "#8792ad22";
  for (const [index, row] of rows.entries()) {
    if (!row) pen.fillRect(bbox.left + edge(index), bbox.top, edge(index + 1) - edge(index), bbox.height);
  }
  pen.restore();
}

/** A line for each failure, and a tick along the bottom for each move. */
function paintMarks(chart: uPlot, marks: Happening[]): void {
  const { ctx: pen, bbox } = chart;
  pen.save();
  for (const { kind, at } of marks) {
    const x = chart.valToPos(at / 1000, "x", true);
    if (!(x >= bbox.left && x <= bbox.left + bbox.width) || (kind !== "move" && kind !== "failover")) continue;
    const height = kind === "move" ? 6 * devicePixelRatio : bbox.height;
    pen.fillStyle = kind === "move" ? "#7ee0a3" : ALARM;
    pen.fillRect(x, bbox.top + bbox.height - height, devicePixelRatio, height);
  }
  pen.restore();
}
