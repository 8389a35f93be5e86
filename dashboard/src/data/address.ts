// What the page shows is kept in its address, after the `#`, so that links, reloads and Back all work.

import { useLayoutEffect, useState } from "preact/hooks";

export interface Place {
  /** The tab. */
  view?: string;
  /** The selected context's path. */
  context?: string;
  /** The selected node's name. */
  node?: string;
  /** The context at the top of the map, and what its colours stand for. */
  map?: string;
  colour?: string;
  /** The order of a table. */
  sort?: string;
  moves?: "hidden";
}

function currentPlace(): Place {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

export function usePlace(): Place {
  const [place, setPlace] = useState(currentPlace);
  useLayoutEffect(() => {
    const follow = (): void => setPlace(currentPlace());
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  return place;
}

/** The address of the present place, with these changes. */
export function linkTo(change: Place): string {
  const parts = Object.entries({ ...currentPlace(), ...change }).filter(([, value]) => value);
  // Paths stay readable.
  return `#${new URLSearchParams(parts)}`.replace(/%2F|%3A/g, decodeURIComponent);
}

export function go(change: Place): void {
  location.assign(linkTo(change));
}
