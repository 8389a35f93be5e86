// What costs the most: the busiest contexts, the costliest events, and the contexts that are near a limit.

import type { JSX } from "preact";
import type { BusyContext, EventCost, NearlyFull } from "../data/answers";
import { api } from "../data/api";
import { bytes, exact, millis, percent, rounded, words } from "../data/names";
import { usePoll } from "../data/poll";
import { Choice, chosenOf } from "./Choice";
import { Nothing, Panel } from "./Panel";
import { type Column, ContextLink, Table } from "./Table";

const SHOWN = 50;

interface Definition<Row> {
  title: string;
  endpoint: string;
  query?: Record<string, string>;
  /** The field of the answer that has the rows. */
  field: string;
  orders?: [string, ...string[]];
  columns: Column<Row>[];
  keyOf: (row: Row) => string;
  ifEmpty: string;
}

export const BUSIEST: Definition<BusyContext> = {
  title: "Busiest contexts",
  endpoint: "top",
  field: "top",
  orders: ["time", "calls"],
  columns: [
    { title: "Context", cell: (row) => <ContextLink path={row.context} /> },
    { title: "Node", cell: (row) => row.node },
    { title: "Costliest event", cell: (row) => row.event ?? "–" },
    { title: "Cores", isFigure: true, cell: (row) => rounded(row.cores) },
    { title: "Events/s", isFigure: true, cell: (row) => rounded(row.events_per_s) },
  ],
  keyOf: (row) => `${row.context} ${row.node}`,
  ifEmpty: "No context is busy.",
};

export const COSTS: Definition<EventCost> = {
  title: "Cost by event",
  endpoint: "top",
  query: { by: "event" },
  field: "events",
  orders: ["time", "calls", "bytes"],
  columns: [
    { title: "Event", cell: (row) => <code>{`${row.kind} ${row.event}`}</code> },
    { title: "Origin", cell: (row) => words(row.origin) },
    { title: "Cores", isFigure: true, cell: (row) => rounded(row.cores) },
    { title: "Mean", isFigure: true, cell: (row) => (row.mean_ms === null ? "–" : millis(row.mean_ms)) },
    { title: "Calls/s", isFigure: true, cell: (row) => rounded(row.calls_per_s) },
    { title: "Runs/s", isFigure: true, cell: (row) => rounded(row.runs_per_s) },
    { title: "Rejections/s", isFigure: true, cell: (row) => rounded(row.rejections_per_s) },
    { title: "Logged/s", isFigure: true, cell: (row) => bytes(row.logged_bytes_per_s) },
  ],
  keyOf: (row) => `${row.kind} ${row.event} ${row.origin}`,
  ifEmpty: "No event has run in the last seconds.",
};

const amountOf = (limit: string, count: number): string => (limit.endsWith("_BYTES") ? bytes(count) : exact(count));

export const LIMITS: Definition<NearlyFull> = {
  title: "Contexts near a limit",
  endpoint: "limits",
  field: "nearly_full",
  columns: [
    { title: "Context", cell: (row) => <ContextLink path={row.context} /> },
    { title: "Limit", cell: (row) => words(row.limit) },
    { title: "Full", isFigure: true, cell: (row) => percent(row.used / row.most) },
    { title: "Used", isFigure: true, cell: (row) => amountOf(row.limit, row.used) },
    { title: "At most", isFigure: true, cell: (row) => amountOf(row.limit, row.most) },
  ],
  keyOf: (row) => `${row.context} ${row.limit}`,
  ifEmpty: "No context is known to be near a limit.",
};

interface Props<Row> {
  of: Definition<Row>;
  everyMs: number;
  sort?: string;
}

export function Ranking<Row>({ of, everyMs, sort: named }: Props<Row>): JSX.Element {
  const sort = of.orders && chosenOf(of.orders, named);
  const polled = usePoll(`${of.title} ${sort}`, everyMs, () =>
    api.get<Record<string, Row[]>>(of.endpoint, { ...of.query, sort, limit: SHOWN }),
  );
  const rows = polled.value?.[of.field] ?? [];
  const tools = (
    <>
      {rows.length === SHOWN && <span class="quiet">the first {SHOWN}</span>}
      {of.orders && sort && <Choice label="Order" part="sort" options={of.orders} chosen={sort} />}
    </>
  );
  return (
    <Panel title={of.title} polled={polled} tools={tools}>
      {rows.length ? (
        <Table columns={of.columns} rows={rows} keyOf={of.keyOf} />
      ) : (
        <Nothing polled={polled}>{of.ifEmpty}</Nothing>
      )}
    </Panel>
  );
}
