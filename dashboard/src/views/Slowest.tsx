// What slow calls spent their time on, by cause and node: the whole cluster's, or those of one subtree.

import type { JSX } from "preact";
import type { SlowCall, Why } from "../data/answers";
import { api } from "../data/api";
import { clock, exact, millis, percent, plural, words } from "../data/names";
import { usePoll } from "../data/poll";
import { Nothing, Panel } from "./Panel";
import { type Column, ContextLink, Table } from "./Table";

const SECONDS = 60;
const SHOWN_CALLS = 20;

const placeOf = (node: string | null): string => `at ${node ?? "a node that has left"}`;

function mainCauseOf({ stages }: SlowCall): string | undefined {
  const longest = stages.toSorted((a, b) => b.ms - a.ms)[0];
  return longest && `${words(longest.cause)} ${placeOf(longest.node)}, ${millis(longest.ms)}`;
}

const COLUMNS: Column<SlowCall>[] = [
  { title: "Time", cell: (call) => <time>{clock(call.at)}</time> },
  { title: "Context", cell: (call) => <ContextLink path={call.context} /> },
  { title: "Event", cell: (call) => <code>{call.event}</code> },
  { title: "Longest stage", cell: mainCauseOf },
  { title: "Took", isFigure: true, cell: (call) => millis(call.ms) },
];

export function Slowest({ context, everyMs }: { context?: string; everyMs: number }): JSX.Element {
  const query = { context, seconds: SECONDS, limit: context ? 1 : SHOWN_CALLS, lanes: false };
  const polled = usePoll(`why ${context}`, everyMs, () => api.get<Why>("why", query));
  const { slowest, calls = [] } = polled.value ?? {};
  const title = context ? "Its slow calls" : "Slow calls";
  if (!slowest?.calls) {
    return (
      <Panel title={title} class="slowest" polled={polled}>
        <Nothing polled={polled}>No slow call of the last minute is on record.</Nothing>
      </Panel>
    );
  }
  const tools = (
    <span class="quiet">
      {context ? plural(slowest.calls, "call") : `the slowest ${exact(slowest.calls)} of ${exact(slowest.of_calls)}`} in
      a minute · mean {millis(slowest.mean_ms)}
      {!context && ` · ${percent(slowest.unattributed)} unattributed`}
    </span>
  );
  return (
    <Panel title={title} class="slowest" polled={polled} tools={tools}>
      <ol aria-label="Causes">
        {slowest.causes.slice(0, context ? 3 : 5).map(({ cause, node, share, mean_ms, meaning }) => (
          <li key={`${cause} ${node}`} title={meaning}>
            <span>
              {words(cause)} {placeOf(node)} {!context && <span class="quiet">{meaning}</span>}
            </span>
            <span class="bar">
              <i style={{ width: percent(share) }} />
            </span>
            <span class="number">{millis(mean_ms)}</span>
          </li>
        ))}
      </ol>
      {context ? (
        calls.map((call) => (
          <p class="quiet">
            The slowest was <code>{call.event}</code>, in {millis(call.ms)}: {mainCauseOf(call)}.
          </p>
        ))
      ) : (
        <Table columns={COLUMNS} rows={calls} keyOf={(call) => `${call.at} ${call.context} ${call.ms}`} />
      )}
    </Panel>
  );
}
