// Moves and failovers from the cluster, and the comings and goings of nodes as this page saw them, as one feed.

import type { Failover, Gathered, Move } from "./answers";
import { api } from "./api";
import { millis, plural, words } from "./names";
import type { KnownNode, NodeState } from "./overview";

const KEPT = 300;

export interface Happening {
  kind: "move" | "failover" | "handover" | NodeState;
  at: number;
  /** A path for a move; else a node or a shard. */
  subject: string;
  detail: string;
  /** The tops of the subtrees that it touched, and how many more there are. */
  touched?: string[];
  more?: number;
}

export interface Activity extends Gathered {
  happenings: Happening[];
}

/** A node that restarts forgets its part, so the page remembers all that it was ever told. */
export function merged(known: Happening[], news: Happening[]): Happening[] {
  const unique = new Map([...known, ...news].map((one) => [`${one.kind} ${one.at} ${one.subject}`, one]));
  return latest([...unique.values()], KEPT);
}

/** So many of each kind, newest first. A burst of moves or handovers must not push out the failure that caused it. */
export function latest(all: Happening[], most: number): Happening[] {
  const counts = new Map<string, number>();
  const isAmongThem = ({ kind }: Happening): boolean =>
    counts.set(kind, (counts.get(kind) ?? 0) + 1).get(kind)! <= most;
  return all.toSorted((a, b) => b.at - a.at).filter(isAmongThem);
}

export async function fetchActivity(last?: Activity): Promise<Activity> {
  const [{ moves }, { failovers, missing }] = await Promise.all([
    api.get<{ moves: Move[] }>("moves", { all: true, limit: KEPT }),
    api.get<{ failovers: Failover[] } & Gathered>("failovers", { limit: KEPT }),
  ]);
  return { happenings: merged(last?.happenings ?? [], [...moves.map(ofMove), ...failovers.map(ofFailover)]), missing };
}

function ofMove({ context, from, to, at, pause_ms, why }: Move): Happening {
  const detail = `${from} → ${to} · ${words(why)} · paused for ${millis(pause_ms)}`;
  return { kind: "move", at, subject: context, detail, touched: [context] };
}

function ofFailover({ shard, from, to, at, why, pause_ms, contexts, subtrees, more_subtrees }: Failover): Happening {
  const pause = pause_ms == null ? "an unknown time" : millis(pause_ms);
  const detail = `${from ?? "a node that has left"} → ${to} · ${plural(contexts, "context")} waited for ${pause}`;
  const kind = why === "failure" ? "failover" : "handover";
  return { kind, at, subject: shard, detail, touched: subtrees, more: more_subtrees };
}

/** Notes the nodes' states in `states`, and gives the changes. Not knowing a state is no change of it. */
export function changesOfState(states: Map<string, NodeState>, nodes: KnownNode[], at: number): Happening[] {
  const isFirstLook = states.size === 0;
  const changes: Happening[] = [];
  for (const { name, state } of nodes) {
    const was = states.get(name) ?? (isFirstLook ? "unknown" : undefined);
    states.set(name, state === "unknown" ? (was ?? state) : state);
    if (state !== was && state !== "unknown" && was !== "unknown") {
      changes.push({ kind: state, at, subject: name, detail: was ? name : `${name} joined` });
    }
  }
  return changes;
}
