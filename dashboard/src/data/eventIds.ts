// The ids of the page's calls. Loom applies a call once however often its id is sent, so a repeat must keep the id.

export interface EventId {
  client: string;
  seq: number;
  at: number;
}

/** The ids of calls that have no outcome yet are kept for the tab, so that they outlast a reload. */
const KEY_PREFIX = "loom-call ";

/** The id under which this call was sent without an outcome, or else a new one that is dated `now`. */
export function openId(call: string, now: number): EventId {
  const kept = sessionStorage.getItem(KEY_PREFIX + call);
  if (kept) return JSON.parse(kept) as EventId;
  const id = { client: `page-${crypto.getRandomValues(new Uint32Array(4)).join("-")}`, seq: 1, at: now };
  sessionStorage.setItem(KEY_PREFIX + call, JSON.stringify(id));
  return id;
}

/** From now on, the same call is a new event. */
export function closeId(call: string): void {
  sessionStorage.removeItem(KEY_PREFIX + call);
}
