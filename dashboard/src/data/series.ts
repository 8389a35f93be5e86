// Load and latency over time. A second of which some node's part is unknown is a gap, and never a lower figure.

import type { Second } from "./answers";
import { api } from "./api";

const WINDOW_S = 300;
const SHORTEST_WINDOW_S = 20;
/** A node that was slow to answer may yet fill a gap, so the latest seconds are asked for again. */
const ASKED_AGAIN_S = 10;
/** The cluster tells of a second only when it is this long past. */
const SETTLING_S = 2;

export interface History {
  /** The seconds that are wholly known, by their Unix time. */
  known: Map<number, Second>;
  /** The last second that the cluster has told of, known or not. */
  end: number;
  /** The latest share of its cores that each node has used, whether or not it leads anything. */
  cpu?: Map<string, number>;
}

interface Answer {
  history: Second[];
  cpu_by_node?: Record<string, number>;
}

export async function fetchHistory(last?: History): Promise<History> {
  const since = last ? (last.end - ASKED_AGAIN_S) * 1000 : 0;
  const { history, cpu_by_node = {} } = await api.get<Answer>("history", { all: true, since });
  const earliestEnd = Math.floor(api.clusterTime() / 1000) - 2 * SETTLING_S;
  return { ...extended(last, history, earliestEnd), cpu: new Map(Object.entries(cpu_by_node)) };
}

/** A node that restarts forgets its part, so a second that was once known stays as it was. */
export function extended(last: History | undefined, rows: Second[], earliestEnd: number): History {
  const secondOf = (row: Second): number => Math.floor(row.at / 1000);
  const end = Math.max(earliestEnd, ...rows.map(secondOf));
  const whole = rows.filter((row) => row.events_per_s !== null).map((row) => [secondOf(row), row] as const);
  return { known: new Map([...whole, ...(last?.known ?? [])].filter(([second]) => second >= end - WINDOW_S)), end };
}

export function secondsOf({ known, end }: History): number[] {
  const from = Math.min(end - SHORTEST_WINDOW_S, ...known.keys());
  return Array.from({ length: end - from + 1 }, (_, index) => from + index);
}
