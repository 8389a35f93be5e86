// What the operator's API (`docs/operator-api.md`) answers, as far as the page reads it.

export interface NodeStatus {
  name: string;
  address: string;
  state: "up" | "down" | "draining";
  contexts: number;
  events_per_s: number;
  machine: string;
  resident_bytes: number;
  leads: number;
  copies: number;
  may_stop: boolean;
}

export interface ShardStatus {
  state: "serving" | "degraded" | "founding" | "unavailable";
  leader: string;
  full: boolean;
  quorum: boolean;
}

export interface Status {
  ready: boolean;
  founded: boolean;
  restoring: boolean;
  /** The answering node hears no other. */
  isolated: boolean;
  tolerates: number;
  tolerate: number;
  node: string;
  nodes: NodeStatus[];
  shards: ShardStatus[];
  dead_letters: number;
  parked_tasks: number;
  failing_disks: string[];
  /** The nodes whose drain could not finish. An earlier release does not tell. */
  needed?: string[];
  nearly_full: NearlyFull[];
  advice: string[];
}

/** An answer that one node gathered from all, and whose parts it lacks. */
export interface Gathered {
  missing?: string[];
  missing_shards?: string[];
}

export interface TreeEntry {
  context: string;
  /** Null if its shard did not answer. Its load is then unknown too. */
  node: string | null;
  events_per_s: number;
  placed?: boolean;
}

export interface Tree extends Gathered {
  entries: TreeEntry[];
  truncated: boolean;
}

export interface Move {
  context: string;
  from: string;
  to: string;
  at: number;
  pause_ms: number;
  why: string;
}

export interface Failover {
  shard: string;
  from: string | null;
  to: string;
  at: number;
  why: "failure" | "handover";
  pause_ms: number | null;
  contexts: number;
  subtrees: string[];
  more_subtrees: number;
}

/** One second of the whole cluster. Its figures are null if some node's part is unknown. */
export interface Second {
  at: number;
  events_per_s: number | null;
  busiest_events_per_s: number | null;
  p50_ms: number | null;
  p99_ms: number | null;
}

export interface SlowCall {
  at: number;
  context: string;
  event: string;
  ms: number;
  stages: { cause: string; node: string | null; ms: number }[];
}

export interface Why extends Gathered {
  slowest: {
    calls: number;
    of_calls: number;
    mean_ms: number;
    unattributed: number;
    causes: { cause: string; node: string | null; share: number; mean_ms: number; meaning: string }[];
  };
  calls: SlowCall[];
}

export interface BusyContext {
  context: string;
  node: string;
  events_per_s: number;
  cores: number;
  event: string | null;
}

export interface EventCost {
  kind: string;
  event: string;
  origin: string;
  calls_per_s: number;
  runs_per_s: number;
  rejections_per_s: number;
  logged_bytes_per_s: number;
  cores: number;
  mean_ms: number | null;
}

export interface NearlyFull {
  context: string;
  limit: string;
  used: number;
  most: number;
}

export interface Found extends Gathered {
  found: { context: string; node: string }[];
  truncated: boolean;
}

export interface Inspection {
  context: string;
  node: string;
  fields: Record<string, unknown>;
  /** How many entries are left out, by field. */
  truncated?: Record<string, number>;
  upgrade_error?: string;
}

export interface DeadLetter {
  id: string;
  sender: string;
  to: string;
  event: string;
  args: unknown;
  code: string;
  message: string;
  may_be_applied: boolean;
  undone: boolean;
  receiver_unknown: boolean;
  why: string;
  at: number;
}

export interface ParkedTask {
  id: string;
  context: string;
  task: string;
  input: unknown;
  orphaned: boolean;
  may_be_applied: boolean;
  why: string;
  at: number;
}
