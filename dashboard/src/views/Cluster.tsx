// The page, once a node has answered: it joins the panels and holds what they share.

import { useMemo, useRef, useState } from "preact/hooks";
import { changesOfState, fetchActivity, type Happening, merged } from "../data/activity";
import type { Status } from "../data/api";
import { byName, exact, millis, plural, rounded } from "../data/names";
import { sparingly, usePoll } from "../data/poll";
import { combine, SAMPLED_NODES, Series, sum } from "../data/series";
import logo from "../logo.svg";
import { Activity } from "./Activity";
import { Chart } from "./Chart";
import { paletteFor } from "./colours";
import { Demo, demoPort } from "./Demo";
import { HeatMap } from "./HeatMap";
import { Inspector } from "./Inspector";
import { Nodes } from "./Nodes";
import { Slowest } from "./Slowest";

export function Cluster({ status, stale }: { status: Status; stale: boolean }) {
  const [selected, select] = useState("/");
  const [picked, pick] = useState<string>();
  const nodes = useMemo(() => status.nodes.toSorted((a, b) => byName(a.name, b.name)), [status]);
  const names = nodes.map((node) => node.name);
  const palette = useMemo(() => paletteFor(names), [names.join()]);
  const happenings = useHappenings(status);
  const [series] = useState(() => new Series());
  const [blank] = useState(() => combine([], Math.floor(Date.now() / 1000)));
  const curves = usePoll("series", 1000, () => series.refresh(status)).value ?? blank;

  const up = nodes.filter((node) => node.state !== "down");
  const p99 = curves.p99.at(-1);
  const [mood, health] = healthOf(status, stale);
  const advice = status.advice?.join(" ");
  const port = demoPort();
  return (
    <>
      <header class="top">
        <h1>
          <img src={logo} alt="" /> Loom
        </h1>
        <span class={`health ${mood}`} role="status">
          {health}
        </span>
        <span class="quiet">seen from {status.node}</span>
        <span class="hint grow" title={advice}>
          {status.ready && advice}
        </span>
        <Figure label="nodes up" value={`${up.length} / ${nodes.length}`} />
        <Figure label="contexts" value={exact(sum(up.map((node) => node.contexts)))} />
        <Figure label="events/s" value={exact(sum(up.map((node) => node.events_per_s)))} />
        <Figure label="p99" value={p99 == null ? "–" : millis(p99)} />
      </header>
      {!status.ready && advice && <p class="advice">{advice}</p>}
      {port && <Demo port={port} node={picked} unpick={() => pick(undefined)} />}
      <main class={stale ? "stale" : ""}>
        <Chart
          title="Events/s"
          seconds={curves.seconds}
          show={rounded}
          marks={happenings}
          lines={[
            { label: "all", colour: "#5cc8ff", values: curves.events },
            { label: "busiest node", colour: "#c39bff", values: curves.busiest },
          ]}
        />
        <Chart
          title={nodes.length > SAMPLED_NODES ? `Latency, ${SAMPLED_NODES} busiest nodes` : "Latency"}
          seconds={curves.seconds}
          show={millis}
          logarithmic
          marks={happenings}
          lines={[
            { label: "worst p99", colour: "#ffb454", values: curves.p99 },
            { label: "p50", colour: "#7d89a8", values: curves.p50 },
          ]}
        />
        <Slowest nodes={nodes.length} />
        <HeatMap status={status} palette={palette} node={picked} selected={selected} select={select} />
        <aside>
          <Nodes nodes={nodes} palette={palette} picked={picked} pick={pick} />
          <Activity happenings={happenings} select={select} />
          <Inspector path={selected} select={select} />
        </aside>
      </main>
    </>
  );
}

function useHappenings(status: Status) {
  const reported = usePoll<Happening[]>("activity", sparingly(status.nodes.length), fetchActivity).value;
  const seen = useRef<{ status?: Status; changes: Happening[] }>({ changes: [] });
  return useMemo(() => {
    const changes = merged(seen.current.changes, changesOfState(seen.current.status, status, Date.now()));
    seen.current = { status, changes };
    return merged(changes, reported ?? []);
  }, [status, reported]);
}

function healthOf({ ready, founded, tolerates, tolerate }: Status, stale: boolean) {
  if (stale) return ["bad", "No answer, trying other nodes"];
  if (!founded) return ["poor", "Not founded yet: run loom init"];
  if (!ready) return ["bad", "Some contexts are not served"];
  const spare = tolerates ? `can lose ${plural(tolerates, "machine")}` : "no machine to spare";
  return tolerates < tolerate ? ["poor", `Serving · ${spare}`] : ["good", `Healthy · ${spare}`];
}

function Figure({ label, value }: { label: string; value: string }) {
  return (
    <span class="figure">
      <b>{value}</b>
      <span class="quiet">{label}</span>
    </span>
  );
}
