// Curves over the last minutes, with failures and moves marked.

import { useEffect, useRef } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { Happening } from "../data/activity";
import { clock } from "../data/names";
import { ALARM } from "./colours";
import { useSize } from "./size";

interface Props {
  title: string;
  seconds: number[];
  lines: { label: string; colour: string; values: (number | null)[] }[];
  show: (value: number) => string;
  /** For latency, where one failover would flatten everything else. */
  logarithmic?: boolean;
  marks: Happening[];
}

export function Chart({ title, seconds, lines, show, logarithmic, marks }: Props) {
  const [frame, size] = useSize();
  const plot = useRef<uPlot>(null);
  const readouts = useRef<(HTMLElement | null)[]>([]);
  const latestMarks = useRef(marks);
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
      padding: [8, 22, 0, 0],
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
          return { stroke: colour, fill, width: 1.6, spanGaps: true, points: { show: false } };
        }),
      ],
      hooks: { draw: [(chart) => paintMarks(chart, latestMarks.current), readOut], setCursor: [readOut] },
    };
    plot.current = new uPlot(options, [[], ...lines.map(() => [])], frame.current!);
    return () => plot.current?.destroy();
  }, []);
  useEffect(() => plot.current?.setSize(size), [size]);
  useEffect(() => plot.current?.setData([seconds, ...lines.map((line) => line.values)]), [seconds]);

  return (
    <section class="chart" aria-label={title}>
      <header>
        <h2 class="grow">{title}</h2>
        {lines.map(({ label, colour }, line) => (
          <span class="quiet">
            <i class="dot" style={{ background: colour }} /> {label}{" "}
            <b ref={(element) => void (readouts.current[line] = element)} />
          </span>
        ))}
      </header>
      <div class="frame" ref={frame} />
    </section>
  );
}

function decades(_: uPlot, least: number | null, most: number | null): [number, number] {
  const from = Math.max(-2, Math.floor(Math.log10(least || 1)));
  return [10 ** from, 10 ** Math.max(from + 2, Math.ceil(Math.log10(most || 1)))];
}

function powersOfTen(least: number, most: number) {
  return Array.from({ length: Math.round(Math.log10(most / least)) + 1 }, (_, power) => least * 10 ** power);
}

/** A line for each failure, and a tick along the bottom for each move. */
function paintMarks(chart: uPlot, marks: Happening[]) {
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
