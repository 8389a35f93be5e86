// Dead letters and parked tasks: work that the cluster has set aside for an operator.

import type { DeadLetter, Gathered, ParkedTask } from "./answers";
import { api, parseExactly, Refusal } from "./api";

export type Endpoint = "dead-letters" | "tasks";

export interface Item {
  id: string;
  /** The context that keeps it. */
  context: string;
  what: string;
  input: unknown;
  why: string;
  at: number;
  /** Its context was deleted, and another may have its address by now. */
  orphaned: boolean;
  /** It may have had its effect before a restore. */
  mayBeApplied: boolean;
  /** A restore has undone its sending, so it can only be discarded. */
  undone: boolean;
  /** It has never met its receiver, and another context may have that address by now. */
  receiverUnknown: boolean;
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

/** Whether it may be retried among others. The nodes retry the rest only if they are told that the operator insists. */
export function isHarmless(item: Item): boolean {
  return !item.orphaned && !item.mayBeApplied && !item.receiverUnknown;
}

/** Retries or discards items, and gives how many of them were still there. Their ids make it safe to repeat. */
export async function settle(endpoint: Endpoint, verb: "retry" | "discard", items: Item[]): Promise<number> {
  const alone = items.length === 1 && verb === "retry" ? items[0] : undefined;
  const insistence = {
    even_if_orphaned: alone?.orphaned,
    even_if_applied: alone?.mayBeApplied,
    to_occupant: alone?.receiverUnknown,
  };
  let found = 0;
  for (const context of new Set(items.map((item) => item.context))) {
    const ids = items.filter((item) => item.context === context).map((item) => item.id);
    try {
      found += (await api.post<{ found: number }>(`${endpoint}/${verb}`, { ids, ...insistence })).found;
    } catch (error) {
      if (!found || !(error instanceof Refusal)) throw error;
      throw new Refusal(
        error.status,
        `Done for ${found} of ${items.length}. It stopped at ${context}: ${error.message}`,
      );
    }
  }
  return found;
}

function ofLetter(letter: DeadLetter): Item {
  const { id, sender, to, event, args, code, message, why, at, may_be_applied, undone, receiver_unknown } = letter;
  const rejection = message ? `${code} (${message})` : code;
  return {
    id,
    context: sender,
    what: `${event} to ${to}`,
    input: args,
    why: `${rejection}; ${why}`,
    at,
    orphaned: false,
    mayBeApplied: may_be_applied,
    undone,
    receiverUnknown: receiver_unknown,
  };
}

function ofTask({ id, context, task, input, orphaned, why, at, may_be_applied }: ParkedTask): Item {
  return {
    id,
    context,
    what: task,
    input,
    why: orphaned ? `${why}; its context is gone` : why,
    at,
    orphaned,
    mayBeApplied: may_be_applied,
    undone: false,
    receiverUnknown: false,
  };
}
