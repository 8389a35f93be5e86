// The nodes and their load. A large cluster is a square for each node, above a list of the few that matter.

import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { go } from "../data/address";
import { api } from "../data/api";
import { bytes, percent, plural, rounded } from "../data/names";
import { isRunning, type KnownNode } from "../data/overview";
import type { Polled } from "../data/poll";
import { ALARM, heatColour, type Palette, UNKNOWN } from "./colours";
import { type Action, Confirm } from "./Confirm";
import { Panel } from "./Panel";
import { useRoving } from "./roving";

const LISTED_IN_FULL = 16;
const LISTED_OF_MANY = 10;
/** A node answers a drain within two minutes. */
const DRAIN_MS = 125_000;

interface Props {
  status: Polled<object>;
  nodes: KnownNode[];
  cpu?: Map<string, number>;
  palette: Palette;
  /** The node whose contexts are picked out on the map. */
  picked?: string;
}

export function Nodes({ status, nodes, cpu, palette, picked }: Props): JSX.Element {
  const [filter, setFilter] = useState("");
  const many = nodes.length > LISTED_IN_FULL;
  const load = (node: KnownNode) => (node.hasFigures ? node.events_per_s : 0);
  const urgency = ({ name, state }: KnownNode) => (name === picked || name === filter ? 2 : state === "up" ? 0 : 1);
  const listed = many
    ? nodes
        .filter((node) => node.name.includes(filter))
        .sort((a, b) => urgency(b) - urgency(a) || load(b) - load(a))
        .slice(0, LISTED_OF_MANY)
    : nodes;
  const busiest = Math.max(1, ...nodes.map(load));
  const toggle = (name: string) => go({ node: name === picked ? undefined : name });
  const trouble = ({ state }: KnownNode) => (isRunning(state) ? undefined : state === "unknown" ? UNKNOWN : ALARM);
  const showCpu = ({ name, state }: KnownNode, show: (share: number) => string): string | undefined => {
    const share = isRunning(state) ? cpu?.get(name) : undefined;
    return share === undefined ? undefined : show(share);
  };
  const chosen = nodes.find((node) => node.name === picked);

  const tools = many ? (
    <>
      <span class="quiet">coloured by CPU</span>
      <input
        aria-label="Find a node"
        placeholder="Find a node"
        autocapitalize="none"
        onInput={(event) => setFilter(event.currentTarget.value.trim())}
      />
    </>
  ) : (
    <span class="quiet">pick one to see it on the map, or to drain it</span>
  );
  return (
    <Panel title="Nodes" class="nodes" polled={status} tools={tools}>
      {many && !filter && !chosen && (
        <div class="squares" style={{ "--side": nodes.length > 150 ? "6px" : "16px" }}>
          {nodes.map((node) => (
            <i
              key={node.name}
              class={node.state === "up" || node.state === "unknown" ? "" : "marked"}
              title={`${node.name}: ${node.state}`}
              style={{ background: trouble(node) ?? showCpu(node, heatColour) ?? UNKNOWN }}
              onClick={() => toggle(node.name)}
            />
          ))}
        </div>
      )}
      <div class="scrolls" {...useRoving<HTMLDivElement>()}>
        <div class="node quiet">
          <span />
          <span />
          <span>events/s</span>
          <span>CPU</span>
          <span>contexts</span>
        </div>
        {listed.map((node) => (
          <button key={node.name} class="node" aria-pressed={node.name === picked} onClick={() => toggle(node.name)}>
            <b title={node.name}>
              <i class="dot" style={{ background: trouble(node) ?? palette.get(node.name) }} /> {node.name}
            </b>
            {node.state === "up" ? (
              <span class="bar">
                <i style={{ width: percent(load(node) / busiest), background: palette.get(node.name) }} />
              </span>
            ) : (
              <span class={`tag ${node.state}`}>{node.state}</span>
            )}
            <span>{node.hasFigures ? rounded(node.events_per_s) : "–"}</span>
            <span>{showCpu(node, percent) ?? "–"}</span>
            <span>{node.hasFigures ? rounded(node.contexts) : "–"}</span>
          </button>
        ))}
      </div>
      {chosen ? <Details node={chosen} /> : picked && <p class="trouble">No node is named “{picked}”.</p>}
    </Panel>
  );
}

function verdictOnStopping({ name, state }: KnownNode): string {
  if (state === "may be stopped") return `${name} may be stopped.`;
  if (state === "down") return `${name} is down.`;
  return `${name} was drained, but don't stop it now: the cluster does not confirm that it can be spared.`;
}

function Details({ node }: { node: KnownNode }): JSX.Element {
  const [action, setAction] = useState<Action>();
  const { name, state } = node;
  const outlook = node.isNeeded
    ? `This drain can't finish until more nodes are up: some shard has no quorum without ${name}.`
    : "Other nodes take over its contexts, and those of its replicas that they may hold.";
  const drain: Action = {
    name: `Drain ${name}`,
    consequence: `${outlook} ${name} takes no work until it is restarted.`,
    run: async () => {
      const { copies } = await api.post<{ copies: number }>("drain", { node: name }, DRAIN_MS);
      const kept = ` No other machine could take ${plural(copies, "replica")} of it, so fewer losses are tolerated then.`;
      return copies ? kept : "";
    },
  };
  const mayDrain = state === "up" || state === "draining";
  return (
    <div class="row">
      <p class="quiet grow">
        <b>{name}</b> {node.address} on {node.machine}
        {isRunning(state) && ` · leads ${plural(node.leads, "shard")} · ${plural(node.copies, "replica")}`}
        {node.hasFigures && ` · ${bytes(node.resident_bytes)} of state`}
      </p>
      <button aria-disabled={!mayDrain} onClick={() => mayDrain && setAction(drain)}>
        Drain…
      </button>
      {action && <Confirm action={action} afterwards={verdictOnStopping(node)} close={() => setAction(undefined)} />}
    </div>
  );
}
