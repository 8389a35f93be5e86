// Asking again and again, without ever piling requests on a slow cluster or asking for a hidden tab.

import { useEffect, useRef, useState } from "preact/hooks";

export interface Polled<T> {
  /** The last good answer, kept through failures. */
  value?: T;
  /** Why the latest try failed. */
  error?: Error;
}

const RETRY_MS = 500;

/** Runs `ask` now, and `everyMs` after each answer. A new `key` forgets the value and starts over. */
export function usePoll<T>(key: string, everyMs: number, ask: (last?: T) => Promise<T>): Polled<T> {
  const [polled, setPolled] = useState<Polled<T> & { key: string }>({ key });
  const latest = useRef({ ask, everyMs });
  latest.current = { ask, everyMs };

  useEffect(() => {
    let stopped = false;
    void (async () => {
      let value: T | undefined;
      let failures = 0;
      for (let first = true; !stopped; first = false) {
        if (first || !document.hidden) {
          let error: Error | undefined;
          try {
            value = await latest.current.ask(value);
            failures = 0;
          } catch (thrown) {
            error = thrown as Error;
            failures += 1;
          }
          if (!stopped) setPolled({ key, value, error });
        }
        const wait = Math.min(latest.current.everyMs, failures ? RETRY_MS * failures : Infinity);
        await new Promise((wake) => setTimeout(wake, wait));
      }
    })();
    return () => void (stopped = true);
  }, [key]);

  return polled.key === key ? polled : {};
}

/** How often to ask what makes one node ask all the others: every 2 s for a few, every 12 s for 800. */
export function sparingly(nodes: number) {
  return Math.max(2000, nodes * 15);
}
