// Moves and failovers from the cluster, and the comings and goings of nodes as this page saw them, as one feed.

import { api, type Failover, type Move, type Status } from "./api";
import { millis } from "./names";

const KEPT = 300;

export interface Happening {
  kind: "move" | "failover" | "handover" | "down" | "up" | "draining";
  at: number;
  /** A path for a move; else a node or a shard. */
  subject: string;
  detail: string;
}

/** A node that restarts forgets its part, so the page remembers all that it was ever told. */
export function merged(known: Happening[], news: Happening[]) {
  const unique = new Map([...known, ...news].map((one) => [`${one.kind} ${one.at} ${one.subject}`, one]));
  const newestFirst = [...unique.values()].sort((a, b) => b.at - a.at);
  // A burst of moves must not push out the failure that caused it.
  const keep = (moves: boolean) => newestFirst.filter((one) => (one.kind === "move") === moves).slice(0, KEPT);
  return [...keep(true), ...keep(false)].sort((a, b) => b.at - a.at);
}

export async function fetchActivity(known: Happening[] = []): Promise<Happening[]> {
  const [{ moves }, { failovers }] = await Promise.all([
    api.get<{ moves: Move[] }>("/v1/moves?all=true"),
    api.get<{ failovers: Failover[] }>("/v1/failovers"),
  ]);
  return merged(known, [
    ...moves.map(({ context, from, to, at, pause_ms, why }): Happening => {
      const detail = `${from} → ${to} · ${why.replace("_", " ")} · ${millis(pause_ms)}`;
      return { kind: "move", at, subject: context, detail };
    }),
    ...failovers.map(({ shard, from, to, at, why }): Happening => {
      const kind = why === "failure" ? "failover" : "handover";
      return { kind, at, subject: `shard ${shard.slice(0, 6)}`, detail: `${from} → ${to}` };
    }),
  ]);
}

export function changesOfState(before: Status | undefined, after: Status, at: number): Happening[] {
  const was = new Map(before?.nodes.map((node) => [node.name, node.state]));
  const changed = before ? after.nodes.filter((node) => was.get(node.name) !== node.state) : [];
  return changed.map(({ name, state }) => ({ kind: state, at, subject: name, detail: was.has(name) ? "" : "joined" }));
}
