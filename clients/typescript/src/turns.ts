// A call by name takes several steps, any of which may be the one that takes effect. So that nothing overtakes it, its
// session's later calls wait here until it has an outcome.

import { LoomError, givenUp } from "./errors.js";
import { MAX_OPEN_CALLS, MAX_TIMER_MS } from "./outbox.js";

export class Turns {
  isHeld = false;
  private readonly waiting = new Set<() => void>();

  /** Runs `send` when nothing that came before it holds it up any more. */
  wait<T>(deadlineMs: number, send: () => Promise<T>): Promise<T> {
    if (this.waiting.size >= MAX_OPEN_CALLS) throw new LoomError("backlog", "too many calls are unanswered");
    return new Promise((resolve, reject) => {
      const giveUp = (): void => {
        this.waiting.delete(start);
        reject(givenUp());
      };
      const timer = deadlineMs <= MAX_TIMER_MS ? setTimeout(giveUp, deadlineMs) : undefined;
      const start = (): void => {
        clearTimeout(timer);
        send().then(resolve, reject);
      };
      this.waiting.add(start);
    });
  }

  /** Has later calls wait until `steps` have ended. */
  async hold<T>(steps: () => Promise<T>): Promise<T> {
    this.isHeld = true;
    try {
      return await steps();
    } finally {
      this.isHeld = false;
      this.resume();
    }
  }

  private resume(): void {
    for (const start of this.waiting) {
      if (this.isHeld) return;
      this.waiting.delete(start);
      start();
    }
  }
}
