// The page, once a node has answered: it joins the panels and holds what they share.

import type { JSX } from "preact";
import { useMemo, useRef } from "preact/hooks";
import { type Activity as Feed, changesOfState, fetchActivity, type Happening, merged } from "../data/activity";
import { linkTo, usePlace } from "../data/address";
import { api } from "../data/api";
import { exact, millis, rounded } from "../data/names";
import { type NodeState, outdated, type Overview } from "../data/overview";
import { type Polled, sparingly, usePoll } from "../data/poll";
import { fetchHistory } from "../data/series";
import { Activity } from "./Activity";
import { Chart, type Line } from "./Chart";
import { paletteFor } from "./colours";
import { Demo, demoPort } from "./Demo";
import { HeatMap } from "./HeatMap";
import { Inspector } from "./Inspector";
import { Nodes } from "./Nodes";
import { BUSIEST, COSTS, LIMITS, Ranking } from "./Rankings";
import { useRoving } from "./roving";
import { SetAside } from "./SetAside";
import { Slowest } from "./Slowest";
import { Top } from "./Top";

const EVENT_LINES: Line[] = [
  { label: "all", colour: "#5cc8ff", figure: "events_per_s" },
  { label: "busiest node", colour: "#c39bff", figure: "busiest_events_per_s" },
];
const LATENCY_LINES: Line[] = [
  { label: "worst p99", colour: "#ffb454", figure: "p99_ms" },
  { label: "p50", colour: "#7d89a8", figure: "p50_ms" },
];

export function Cluster({ status }: { status: Polled<Overview> & { value: Overview } }): JSX.Element {
  const place = usePlace();
  const overview = status.isOld ? outdated(status.value) : status.value;
  const { nodes } = overview;
  const names = nodes.map((node) => node.name);
  const palette = useMemo(() => paletteFor(names), [names.join()]);
  const everyMs = sparingly(nodes.length);
  const feed = useFeed(status.value, everyMs);
  const history = usePoll("history", everyMs / 2, fetchHistory);
  const cpu = history.isOld ? undefined : history.value?.cpu;
  const marks = feed.value?.happenings ?? [];
  const port = demoPort();

  const views: { name: string; title: string; count?: number; panel: JSX.Element }[] = [
    { name: "map", title: "Map", panel: <HeatMap nodes={nodes} palette={palette} place={place} everyMs={everyMs} /> },
    { name: "busiest", title: "Busiest", panel: <Ranking of={BUSIEST} sort={place.sort} everyMs={everyMs} /> },
    { name: "cost", title: "Cost", panel: <Ranking of={COSTS} sort={place.sort} everyMs={everyMs} /> },
    { name: "slow", title: "Slow calls", panel: <Slowest everyMs={everyMs} /> },
    {
      name: "failovers",
      title: "Failovers",
      count: marks.filter(({ kind }) => kind === "failover").length,
      panel: <Activity polled={feed} hidesMoves={!!place.moves} />,
    },
    {
      name: "limits",
      title: "Limits",
      count: overview.nearly_full.length,
      panel: <Ranking of={LIMITS} everyMs={everyMs} />,
    },
    {
      name: "dead-letters",
      title: "Dead letters",
      count: overview.dead_letters,
      panel: <SetAside key="dead-letters" endpoint="dead-letters" everyMs={everyMs} />,
    },
    {
      name: "tasks",
      title: "Parked tasks",
      count: overview.parked_tasks,
      panel: <SetAside key="tasks" endpoint="tasks" everyMs={everyMs} />,
    },
  ];
  const view = views.find(({ name }) => name === place.view) ?? views[0]!;
  return (
    <>
      <Top status={status} history={history} />
      {port && <Demo port={port} nodes={nodes} picked={place.node} />}
      <main>
        <Chart title="Events/s" history={history} lines={EVENT_LINES} show={rounded} marks={marks} />
        <Chart title="Latency" history={history} lines={LATENCY_LINES} show={millis} marks={marks} logarithmic />
        <div class="views">
          <nav class="choice" aria-label="Views" {...useRoving()}>
            {views.map(({ name, title, count }) => (
              <a href={linkTo({ view: name, sort: undefined })} aria-current={name === view.name}>
                {title} {!!count && !status.isOld && <span class="count">{exact(count)}</span>}
              </a>
            ))}
          </nav>
          {view.panel}
        </div>
        <aside>
          <Nodes status={status} nodes={nodes} cpu={cpu} palette={palette} picked={place.node} />
          <Inspector selected={place.context} everyMs={everyMs} />
        </aside>
      </main>
    </>
  );
}

function useFeed(overview: Overview, everyMs: number): Polled<Feed> {
  const reported = usePoll("activity", everyMs, fetchActivity);
  const seen = useRef({ states: new Map<string, NodeState>(), changes: [] as Happening[] }).current;
  return useMemo(() => {
    seen.changes = merged(seen.changes, changesOfState(seen.states, overview.nodes, api.clusterTime()));
    const { value } = reported;
    return { ...reported, value: value && { ...value, happenings: merged(seen.changes, value.happenings) } };
  }, [overview, reported]);
}
