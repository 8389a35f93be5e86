// Load and latency over time. Each node knows only its own, so the page puts them together.

import { api, type NodeStatus, type Second, type Status } from "./api";

export const WINDOW_S = 300;
/** In a larger cluster only so many nodes are asked, the busiest, and the total comes from `status`. */
export const SAMPLED_NODES = 16;
/** A paused node must not hold up the charts; its answer is used whenever it comes. */
const GATHER_MS = 500;
/** Nodes close their seconds at different moments, so the newest ones are still incomplete. */
const SETTLING_S = 2;

export interface Curves {
  seconds: number[];
  events: (number | null)[];
  /** The busiest node's events. */
  busiest: (number | null)[];
  /** Percentiles don't add up, so these are the worst node's p99 and the median node's p50. */
  p99: (number | null)[];
  p50: (number | null)[];
}

export class Series {
  private nodes = new Map<string, Second[]>();
  private asking = new Set<string>();
  /** The nodes that the page can't ask, as behind a proxy. */
  private unreachable = new Set<string>();
  private totals = new Map<number, number>();

  async refresh(status: Status): Promise<Curves> {
    const up = status.nodes.filter((node) => node.state !== "down").sort((a, b) => b.events_per_s - a.events_per_s);
    const asked = up.slice(0, SAMPLED_NODES).map((node) => this.ask(node));
    await Promise.race([Promise.all(asked), new Promise((wake) => setTimeout(wake, GATHER_MS))]);
    // The cluster's clock, not the browser's.
    const newest = Math.max(0, ...[...this.nodes.values()].map((history) => history.at(-1)?.at ?? 0));
    const now = Math.floor((newest || Date.now()) / 1000) - SETTLING_S;
    const sampled = status.nodes.length > SAMPLED_NODES || up.some((node) => this.unreachable.has(node.name));
    if (sampled) this.totals.set(now, sum(up.map((node) => node.events_per_s)));
    for (const second of this.totals.keys()) if (second < now - WINDOW_S) this.totals.delete(second);
    for (const [name, history] of this.nodes) {
      this.nodes.set(name, history.slice(-WINDOW_S));
      if ((history.at(-1)?.at ?? 0) / 1000 < now - WINDOW_S) this.nodes.delete(name);
    }
    const curves = combine([...this.nodes.values()], now);
    return sampled ? { ...curves, events: curves.seconds.map((second) => this.totals.get(second) ?? null) } : curves;
  }

  private async ask({ name, address }: NodeStatus) {
    if (!address) this.unreachable.add(name);
    if (!address || this.asking.has(name)) return;
    this.asking.add(name);
    const since = this.nodes.get(name)?.at(-1)?.at ?? 0;
    const answer = await api.get<{ history: Second[] }>(`/v1/history?since=${since}`, { at: address }).catch(() => {});
    if (answer) this.unreachable.delete(name);
    else if (since === 0) this.unreachable.add(name);
    const news = answer?.history.filter((second) => second.at > since) ?? [];
    this.nodes.set(name, [...(this.nodes.get(name) ?? []), ...news]);
    this.asking.delete(name);
  }
}

export function sum(values: number[]) {
  return values.reduce((total, value) => total + value, 0);
}

/** Lines up the nodes' histories, for the window that ends at second `now`. */
export function combine(histories: Second[][], now: number): Curves {
  const first = Math.min(now, ...histories.map((history) => Math.floor((history[0]?.at ?? Infinity) / 1000)));
  const from = Math.max(now - WINDOW_S, Math.min(first, now - 20));
  const seconds = Array.from({ length: now - from + 1 }, (_, index) => from + index);
  const bySecond = histories.map((history) => new Map(history.map((second) => [Math.floor(second.at / 1000), second])));
  // A tick that drifts across a boundary skips one second, which is no drop in load.
  const rows = seconds.map((second) => bySecond.flatMap((node) => node.get(second) ?? node.get(second - 1) ?? []));
  const curve = (of: (row: Second[]) => number, keep = (_: Second) => true) =>
    rows.map((row) => row.filter(keep)).map((row) => (row.length ? of(row) : null));
  const served = (second: Second) => second.calls_per_s > 0;
  return {
    seconds,
    events: curve((row) => sum(row.map((node) => node.events_per_s))),
    busiest: curve((row) => Math.max(...row.map((node) => node.events_per_s))),
    p99: curve((row) => Math.max(...row.map((node) => node.p99_ms)), served),
    p50: curve((row) => row.map((node) => node.p50_ms).sort((a, b) => a - b)[row.length >> 1]!, served),
  };
}
