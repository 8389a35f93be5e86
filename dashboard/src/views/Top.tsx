// The top of the page: the cluster's health, its main figures, and its advice. An old figure is not shown here at all.

import type { JSX } from "preact";
import { age, exact, millis } from "../data/names";
import { healthOf, isRunning, type Overview } from "../data/overview";
import type { Polled } from "../data/poll";
import type { History } from "../data/series";
import logo from "../logo.svg";
import { Search } from "./Search";

interface Props {
  status: Polled<Overview> & { value: Overview };
  history: Polled<History>;
}

export function Top({ status: { value: overview, isOld, source }, history }: Props): JSX.Element {
  const { nodes, advice, ready } = overview;
  const { mood, text } = healthOf(overview, isOld);
  const isCurrent = !isOld && !overview.isolated;
  const up = nodes.filter((node) => isRunning(node.state));
  const second = isCurrent && !history.isOld ? history.value?.known.get(history.value.end) : undefined;
  const contexts = nodes.reduce((sum, node) => sum + node.contexts, 0);
  return (
    <>
      <header class="top">
        <h1>
          <img src={logo} alt="" /> Loom
        </h1>
        <span class={`health ${mood}`} role="status">
          {text}
        </span>
        <span class="quiet">
          seen from {overview.node}
          {isOld && source && `, ${age(Date.now() - source.at)} ago`}
        </span>
        <Search />
        <dl class="figures">
          <Figure label="nodes up" value={isCurrent ? up.length : null} show={(up) => `${up} / ${nodes.length}`} />
          <Figure label="contexts" value={isCurrent && ready ? contexts : null} show={exact} />
          <Figure label="events/s" value={second?.events_per_s} show={exact} />
          <Figure label="p99" value={second?.p99_ms} show={millis} />
        </dl>
      </header>
      {!isOld && advice.length > 0 && (
        <ul class="advice" aria-label="Advice">
          {advice.map((sentence) => (
            <li>{sentence}</li>
          ))}
        </ul>
      )}
    </>
  );
}

function Figure(props: { label: string; value?: number | null; show: (value: number) => string }): JSX.Element {
  return (
    <div>
      <dt class="quiet">{props.label}</dt>
      <dd>{props.value == null ? "–" : props.show(props.value)}</dd>
    </div>
  );
}
