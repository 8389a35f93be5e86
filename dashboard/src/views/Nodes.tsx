// The nodes and their load. A large cluster is a square for each node, above a list of the few that matter.

import type { NodeStatus } from "../data/api";
import { exact, plural, rounded } from "../data/names";
import { ALARM, heatColour, type Palette } from "./colours";

const LISTED_IN_FULL = 16;
const LISTED_OF_MANY = 5;

interface Props {
  nodes: NodeStatus[];
  palette: Palette;
  /** The node whose contexts are picked out on the map. */
  picked?: string;
  pick: (name?: string) => void;
}

export function Nodes({ nodes, palette, picked, pick }: Props) {
  const many = nodes.length > LISTED_IN_FULL;
  const urgency = (node: NodeStatus) => (node.name === picked ? 2 : node.state === "up" ? 0 : 1);
  const listed = many
    ? nodes.toSorted((a, b) => urgency(b) - urgency(a) || b.events_per_s - a.events_per_s).slice(0, LISTED_OF_MANY)
    : nodes;
  const load = (node: NodeStatus) => (node.state === "down" ? 0 : node.events_per_s);
  const busiest = Math.max(1, ...nodes.map(load));
  const toggle = (name: string) => pick(name === picked ? undefined : name);

  return (
    <section class="nodes" aria-label="Nodes">
      <header>
        <h2 class="grow">Nodes</h2>
        <span class="quiet">{many ? "coloured by CPU; " : ""}click one to find it on the map</span>
      </header>
      {many && (
        <div class="squares" style={{ "--side": nodes.length > 300 ? "7px" : "16px" }}>
          {nodes.map((node) => (
            <i
              key={node.name}
              class={node.state}
              title={`${node.name}: ${node.state}, ${exact(load(node))} events/s`}
              style={{ background: node.state === "down" ? ALARM : heatColour(node.cpu ?? 0) }}
              onClick={() => toggle(node.name)}
            />
          ))}
        </div>
      )}
      <div class="scrolls">
        <div class="node quiet">
          <span />
          <span />
          <span>events/s</span>
          <span>CPU</span>
          <span>contexts</span>
        </div>
        {listed.map((node) => (
          <button
            key={node.name}
            class={`node ${node.state}`}
            aria-pressed={node.name === picked}
            title={`${node.address}, ${plural(Math.round((node.resident_bytes ?? 0) / 1e6), "megabyte")} of state`}
            onClick={() => toggle(node.name)}
          >
            <b>
              <i class="dot" style={{ background: node.state === "down" ? ALARM : palette.get(node.name) }} />{" "}
              {node.name}
            </b>
            {node.state === "up" ? (
              <span class="bar">
                <i style={{ width: `${(100 * load(node)) / busiest}%`, background: palette.get(node.name) }} />
              </span>
            ) : (
              <span class={`tag ${node.state}`}>{node.state}</span>
            )}
            <span>{node.state === "down" ? "–" : rounded(node.events_per_s)}</span>
            <span>{node.state === "down" ? "–" : `${Math.round(100 * (node.cpu ?? 0))}%`}</span>
            <span>{node.state === "down" ? "–" : rounded(node.contexts)}</span>
          </button>
        ))}
      </div>
    </section>
  );
}
