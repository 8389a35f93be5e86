// The ids of the page's calls. Loom applies a call once however often it is sent unchanged, so a repeat must keep the
// id and the path, even if the context has changed owner since.

import { lastSegment } from "./names";

export interface EventId {
  client: string;
  seq: number;
  at: number;
}

export interface Call {
  to: string;
  event: string;
  args: unknown;
}

/** The ids of calls that have no outcome yet are kept for the tab, so that they outlast a reload. */
const KEY_PREFIX = "loom-call ";

function keyOf({ to, event, args }: Call): string {
  return KEY_PREFIX + JSON.stringify([to, event, args]);
}

/** Whether two calls are the same but for their paths. */
export function areAlike(one: Call, other: Call): boolean {
  return keyOf(one) === keyOf({ ...other, to: one.to });
}

/** Whether this call has been sent, and nobody has seen its outcome. */
export function isOpen(call: Call): boolean {
  return sessionStorage.getItem(keyOf(call)) !== null;
}

/** The id under which this call was sent without an outcome, or else a new one that is dated `now`. */
export function openId(call: Call, now: number): EventId {
  const kept = sessionStorage.getItem(keyOf(call));
  if (kept) return JSON.parse(kept) as EventId;
  const id = { client: `page-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`, seq: 1, at: now };
  sessionStorage.setItem(keyOf(call), JSON.stringify(id));
  return id;
}

/** For a call without an id, the same one without an outcome at another path where its context may have been. */
export function openElsewhere(call: Call): Call | undefined {
  const keys = Object.keys(sessionStorage).filter((key) => key.startsWith(KEY_PREFIX));
  if (keys.includes(keyOf(call))) return undefined;
  return keys
    .map((key) => ({ ...call, to: (JSON.parse(key.slice(KEY_PREFIX.length)) as [string])[0] }))
    .find((other) => lastSegment(other.to) === lastSegment(call.to) && keys.includes(keyOf(other)));
}

/** From now on, the same call is a new event. */
export function closeId(call: Call): void {
  sessionStorage.removeItem(keyOf(call));
}
