// Finding a context, and going after one that has changed owner.

import type { Found, Inspection } from "./answers";
import { api, parseExactly, Refusal } from "./api";
import { lastSegment } from "./names";

/** A search reads every shard, so the search for a context that is gone is seldom repeated. */
const SEARCH_EVERY_MS = 60_000;

export type Sighting =
  | { inspection: Inspection; replicas?: string[] }
  /** Nothing is at the path, or at the end of its trail. These have its kind and name. */
  | { namesakes: Found; searchedAt: number };

export function find(name: string): Promise<Found> {
  return api.get<Found>("find", { name });
}

export async function sight(context: string, last?: Sighting): Promise<Sighting> {
  try {
    const [inspection, where] = await Promise.all([
      api.get<Inspection>("inspect", { context, follow: true }, parseExactly),
      api.get<{ copies: string[] }>("where", { context, follow: true }).catch(() => undefined),
    ]);
    return { inspection, replicas: where?.copies };
  } catch (error) {
    if (!(error instanceof Refusal && error.status === 404)) throw error;
    if (last && "namesakes" in last && Date.now() - last.searchedAt < SEARCH_EVERY_MS) return last;
    return { namesakes: await find(lastSegment(context)), searchedAt: Date.now() };
  }
}
