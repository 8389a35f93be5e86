// Paths, and how names and numbers are shown.

export function parentOf(path: string) {
  return path.slice(0, path.lastIndexOf("/")) || "/";
}

export function lastSegment(path: string) {
  return path.slice(path.lastIndexOf("/") + 1) || "/";
}

export function kindOf(path: string) {
  return lastSegment(path).split(":")[0]!;
}

/** Gives the shortest labels that tell siblings apart: their names, with their kinds if those differ. */
export function labelsAmong(siblings: string[]): (path: string) => string {
  const kind = kindOf(siblings[0] ?? "/");
  const areAlike = siblings.every((path) => kindOf(path) === kind);
  return (path) => lastSegment(path).slice(areAlike ? kind.length + 1 : 0);
}

/** The root, then each context down to `path`. */
export function lineage(path: string): string[] {
  return path === "/" ? ["/"] : [...lineage(parentOf(path)), path];
}

export function isPath(text: string) {
  return /^\/$|^(\/[\w.-]{1,64}:[\w.-]{1,64})+$/.test(text);
}

/** Puts `n2` before `n10`, and an owner before what it owns. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const exact = (value: number) => whole.format(value);
export const rounded = (value: number) => (value < 10 ? String(+value.toFixed(1)) : compact.format(Math.round(value)));
export const millis = (ms: number) => (ms < 1000 ? `${rounded(ms)} ms` : `${rounded(ms / 1000)} s`);
export const clock = (unixMs: number) => new Date(unixMs).toLocaleTimeString("en-GB");
export const plural = (count: number, noun: string) => `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;
