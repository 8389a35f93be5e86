// Failovers and moves, newest first, each with the contexts that it touched.

import type { JSX } from "preact";
import { type Activity as Feed, type Happening, latest } from "../data/activity";
import { linkTo } from "../data/address";
import { clock, exact } from "../data/names";
import type { Polled } from "../data/poll";
import { Nothing, Panel } from "./Panel";
import { type Column, ContextLink, Table } from "./Table";

const COLUMNS: Column<Happening>[] = [
  { title: "Time", cell: ({ at }) => <time>{clock(at)}</time> },
  { title: "What", cell: ({ kind }) => <span class={`tag ${kind}`}>{kind}</span> },
  { title: "Nodes", cell: ({ subject, detail }) => <span title={subject}>{detail}</span> },
  {
    title: "Subtrees",
    cell: ({ touched, more }) =>
      touched && (
        <span class="paths">
          {touched.map((path) => (
            <ContextLink path={path} />
          ))}
          {!!more && <span class="quiet">and {exact(more)} more</span>}
        </span>
      ),
  },
];
const SHOWN = 100;

export function Activity({ polled, hidesMoves }: { polled: Polled<Feed>; hidesMoves: boolean }): JSX.Element {
  const all = polled.value?.happenings.filter(({ kind }) => !hidesMoves || kind !== "move") ?? [];
  const rows = latest(all, SHOWN);
  const tools = (
    <>
      {all.length > rows.length && <span class="quiet">the latest {SHOWN} of each kind</span>}
      <span class="choice">
        <a href={linkTo({ moves: hidesMoves ? undefined : "hidden" })}>{hidesMoves ? "show" : "hide"} moves</a>
      </span>
    </>
  );
  return (
    <Panel title="Failovers and moves" polled={polled} tools={tools}>
      {rows.length ? (
        <Table columns={COLUMNS} rows={rows} keyOf={(row) => `${row.kind} ${row.at} ${row.subject}`} />
      ) : (
        <Nothing polled={polled}>None yet.</Nothing>
      )}
    </Panel>
  );
}
