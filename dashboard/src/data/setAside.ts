// Dead letters and parked tasks: work that the cluster has set aside for an operator.

import type { DeadLetter, Gathered, ParkedTask } from "./answers";
import { api, parseExactly } from "./api";

export type Endpoint = "dead-letters" | "tasks";

export interface Item {
  id: string;
  /** The context that keeps it. */
  context: string;
  what: string;
  input: unknown;
  why: string;
  at: number;
}

export interface Listing extends Gathered {
  items: Item[];
  /** Where the next page begins. */
  next?: string;
}

interface Stretch extends Gathered {
  dead_letters?: DeadLetter[];
  tasks?: ParkedTask[];
  next: string | null;
}

const PAGE = 50;
/** A shard reads only a short stretch for one request, so a page may take several. */
const MOST_REQUESTS = 10;

export async function fetchPage(endpoint: Endpoint, after?: string): Promise<Listing> {
  let page: Listing = { items: [], next: after };
  for (let request = 0; request < MOST_REQUESTS; request++) {
    const stretch = await api.get<Stretch>(
      endpoint,
      { after: page.next, limit: PAGE - page.items.length },
      parseExactly,
    );
    const both = (field: keyof Gathered): string[] => [...new Set([...(page[field] ?? []), ...(stretch[field] ?? [])])];
    page = {
      items: [...page.items, ...(stretch.dead_letters?.map(ofLetter) ?? []), ...(stretch.tasks?.map(ofTask) ?? [])],
      next: stretch.next ?? undefined,
      missing: both("missing"),
      missing_shards: both("missing_shards"),
    };
    if (!page.next || page.items.length >= PAGE) break;
  }
  return page;
}

/** Retries or discards items, and gives how many of them were still there. Their ids make it safe to repeat. */
export async function settle(endpoint: Endpoint, verb: "retry" | "discard", items: Item[]): Promise<number> {
  let found = 0;
  for (const context of new Set(items.map((item) => item.context))) {
    const ids = items.filter((item) => item.context === context).map((item) => item.id);
    found += (await api.post<{ found: number }>(`${endpoint}/${verb}`, { ids })).found;
  }
  return found;
}

function ofLetter({ id, sender, to, event, args, code, message, why, at }: DeadLetter): Item {
  const rejection = message ? `${code} (${message})` : code;
  return { id, context: sender, what: `${event} to ${to}`, input: args, why: `${rejection}; ${why}`, at };
}

function ofTask({ id, context, task, input, orphaned, why, at }: ParkedTask): Item {
  return { id, context, what: task, input, why: orphaned ? `${why}; its context is gone` : why, at };
}
