// Asking again and again, without ever piling requests on a slow cluster or asking for a hidden tab.
//
// Every figure on the page comes through here, and so has a source and an age.

import { useEffect, useRef, useState } from "preact/hooks";
import { api } from "./api";

export interface Polled<T> {
  /** The last good answer, kept through failures. */
  value?: T;
  /** The node that gave it, and when by this device's clock. */
  source?: { node: string; at: number };
  /** Why the latest try failed. */
  error?: Error;
  /** Whether a newer answer has failed or is overdue. */
  isOld: boolean;
}

const RETRY_MS = 500;
/** A node gathers an answer for a second at most. */
const OVERDUE_MS = 2500;

/** Runs `ask` now, and `everyMs` after each answer. A new `key` forgets the value; a new `round` only asks at once. */
export function usePoll<T>(key: string, everyMs: number, ask: (last?: T) => Promise<T>, round = 0): Polled<T> {
  const [stored, store] = useState<Polled<T> & { key: string }>({ key, isOld: false });
  const polled: Polled<T> = stored.key === key ? stored : { isOld: false };
  const latest = useRef({ ask, everyMs });
  latest.current = { ask, everyMs };

  useEffect(() => {
    let [current, isStopped] = [polled, false];
    const publish = (change: Partial<Polled<T>>): void => {
      current = { ...current, ...change };
      if (!isStopped) store({ ...current, key });
    };
    const expireIn = (ms: number): number => window.setTimeout(() => publish({ isOld: !!current.source }), ms);
    void (async () => {
      let expiry = expireIn(OVERDUE_MS);
      let failures = 0;
      for (let isFirst = true; !isStopped; isFirst = false) {
        if (isFirst || !document.hidden) {
          try {
            const value = await latest.current.ask(current.value);
            clearTimeout(expiry);
            expiry = expireIn(latest.current.everyMs + OVERDUE_MS);
            failures = 0;
            publish({ value, source: { node: api.source, at: Date.now() }, error: undefined, isOld: false });
          } catch (error) {
            failures += 1;
            publish({ error: error as Error, isOld: !!current.source });
          }
        }
        const soon = document.hidden ? RETRY_MS : failures ? RETRY_MS * failures : Infinity;
        await new Promise((wake) => setTimeout(wake, Math.min(latest.current.everyMs, soon)));
      }
    })();
    return () => void (isStopped = true);
  }, [key, round]);

  return polled;
}

/** How often to ask what makes one node ask all the others: every 2 s for a few, every 12 s for 800. */
export function sparingly(nodes: number): number {
  return Math.max(2000, nodes * 15);
}
