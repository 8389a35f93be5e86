import type { Client, Update } from "../src/index.js";

export interface Played {
  steps: number[];
  stamps: string[];
  heard: Update<unknown>[];
}

/** `halfway` is called with half of the events sent, and some in flight. */
export function play(
  client: typeof Client,
  addresses: string[],
  region: string,
  halfway: (room: string) => unknown,
): Promise<Played>;
