// Calls to a context that is given as `kind:name`, wherever it is now.

import { LoomError, Refused } from "./errors.js";

/** With more paths than this, a session forgets them all. */
const MAX_PATHS = 1024;

type Find = (kind: string, name: string) => Promise<string | undefined>;

export function isNamed(target: string): boolean {
  return /^[\w.-]{1,64}:[\w.-]{1,64}$/.test(target);
}

/** Where one session last found each name. */
export class Whereabouts {
  private readonly paths = new Map<string, string>();

  async call<T extends { path: string }>(target: string, find: Find, send: (path: string) => Promise<T>): Promise<T> {
    const [kind, name] = target.split(":") as [string, string];
    const sendTo = async (path: string | undefined): Promise<T> => {
      if (path === undefined) throw new Refused("no_such_context", `no ${kind} has the name ${name}`);
      const committed = await send(path);
      if (this.paths.size >= MAX_PATHS) this.paths.clear();
      this.paths.set(target, committed.path);
      return committed;
    };
    const known = this.paths.get(target);
    try {
      if (known !== undefined) return await sendTo(known);
    } catch (error) {
      // Neither a guard nor a rule tells whether its context is still there.
      if (!(error instanceof LoomError && ["no_such_context", "forbidden"].includes(error.code))) throw error;
      this.paths.delete(target);
      if (error instanceof Refused && !error.wasOnlyCopy) throw error;
    }
    return sendTo(await find(kind, name));
  }
}
