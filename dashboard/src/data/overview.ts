// What the page may say of the cluster and its nodes: `status`, less all that its node can't vouch for.

import type { NodeStatus, ShardStatus, Status } from "./answers";
import { api } from "./api";
import { byName, few, plural } from "./names";

/** A node is `cut off` if it answers the page, but does not hear the greater part of the cluster. */
export type NodeState = NodeStatus["state"] | "may be stopped" | "cut off" | "unknown";

export interface KnownNode extends Omit<NodeStatus, "state"> {
  state: NodeState;
  /** Its load comes from its shards' last reports, which are old if it or they no longer serve. */
  hasFigures: boolean;
  /** Some shard has no quorum without it, and no other place for its replica. */
  isNeeded: boolean;
}

export interface Overview extends Omit<Status, "nodes"> {
  nodes: KnownNode[];
}

const SECOND_OPINION_MS = 1000;

const cutOff = new Set<string>();
let secondOpinions = 0;

export async function fetchOverview(): Promise<Overview> {
  const first = await api.status();
  const status = (first.founded && !first.ready && (await secondOpinion(first))) || first;
  if (first.isolated || status !== first) {
    const heard = new Set(heardBy(status));
    for (const name of heardBy(first)) if (first.isolated || !heard.has(name)) cutOff.add(name);
  }
  for (const node of status.nodes) if (cutOff.has(node.name)) void reviewCutOff(node);
  return overviewOf(status);
}

function heardBy({ nodes }: Status): string[] {
  return nodes.filter((node) => node.state !== "down").map((node) => node.name);
}

/** Asks the next of the nodes that are said to be down, and turns to it if it hears more nodes. */
async function secondOpinion(first: Status): Promise<Status | undefined> {
  const others = first.nodes.filter((other) => other.state === "down" && other.address);
  const address = others[secondOpinions++ % others.length]?.address;
  if (!address) return undefined;
  const status = await api.statusAt(address, SECOND_OPINION_MS).catch(() => undefined);
  if (!status?.founded || heardBy(status).length <= heardBy(first).length) return undefined;
  api.turnTo(address, status);
  return status;
}

/** A node is no longer cut off once it and the cluster hear each other, or once it is silent to the page too. */
async function reviewCutOff({ name, address, state }: NodeStatus): Promise<void> {
  const own = address ? await api.statusAt(address).catch(() => undefined) : undefined;
  if (!own || (!own.isolated && state !== "down")) cutOff.delete(name);
}

function overviewOf(status: Status): Overview {
  const stalled = new Set(status.shards.filter(isUnserved).map((shard) => shard.leader));
  const stateOf = ({ name, state, may_stop }: NodeStatus): NodeState => {
    if (status.isolated) return name === status.node ? "cut off" : "unknown";
    if (cutOff.has(name)) return "cut off";
    return state === "draining" && may_stop ? "may be stopped" : state;
  };
  const nodes = status.nodes.map((node) => {
    const state = stateOf(node);
    const isNeeded = status.needed?.includes(node.name) ?? false;
    return { ...node, state, isNeeded, hasFigures: isRunning(state) && !stalled.has(node.name) };
  });
  return { ...status, nodes: nodes.sort((a, b) => byName(a.name, b.name)) };
}

/** What is left of an overview once it is old. */
export function outdated(overview: Overview): Overview {
  return { ...overview, nodes: overview.nodes.map((node) => ({ ...node, state: "unknown", hasFigures: false })) };
}

export function isRunning(state: NodeState): boolean {
  return state === "up" || state === "draining" || state === "may be stopped";
}

function isUnserved(shard: ShardStatus): boolean {
  return shard.state === "unavailable";
}

export interface Health {
  mood: "good" | "poor" | "bad";
  text: string;
}

/** The worst that is so. */
export function healthOf(overview: Overview, isOld: boolean): Health {
  const { shards, tolerates, failing_disks, nearly_full } = overview;
  const bad = (text: string): Health => ({ mood: "bad", text });
  const poor = (text: string): Health => ({ mood: "poor", text });
  if (isOld) return bad("No answer, trying other nodes");
  if (!overview.founded) return poor("Not founded yet: run loom init");
  if (overview.isolated) return bad(`${overview.node} is cut off`);

  const unserved = shards.filter(isUnserved);
  const lack = unserved.some((shard) => !shard.quorum) ? "quorum" : "leader";
  const full = shards.filter((shard) => shard.full);
  if (unserved.length) return bad(`No ${lack}: ${unserved.length} of ${plural(shards.length, "shard")} not served`);
  if (!overview.ready) return bad("Some contexts are not served");
  if (overview.restoring) return bad("Restoring: no calls are served");
  if (full.length) return bad(`Disks full: ${plural(full.length, "shard")} refusing new data`);
  if (failing_disks.length) return bad(`Disk failing on ${few(failing_disks)}`);

  const spare = tolerates ? `can lose ${plural(tolerates, "machine")}` : "no machine to spare";
  const needsCare =
    tolerates < overview.tolerate ||
    overview.nodes.some((node) => !isRunning(node.state)) ||
    nearly_full.length + overview.dead_letters + overview.parked_tasks > 0;
  return needsCare ? poor(`Serving · ${spare}`) : { mood: "good", text: `Healthy · ${spare}` };
}
