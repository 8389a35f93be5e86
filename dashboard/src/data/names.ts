// Paths, and how names and numbers are shown.

export function parentOf(path: string): string {
  return path.slice(0, path.lastIndexOf("/")) || "/";
}

export function lastSegment(path: string): string {
  return path.slice(path.lastIndexOf("/") + 1) || "/";
}

export function kindOf(path: string): string {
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

export function isPath(text: string): boolean {
  return /^\/$|^(\/[\w.-]{1,64}:[\w.-]{1,64})+$/.test(text);
}

/** Puts `n2` before `n10`, and an owner before what it owns. */
export const byName: (a: string, b: string) => number = new Intl.Collator("en", { numeric: true }).compare;

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const small = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const timeOfDay = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const dayAndTime = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "medium" });

export const exact = (value: number): string => whole.format(value);
export const rounded = (value: number): string =>
  value < 10 ? small.format(value) : compact.format(Math.round(value));
export const millis = (ms: number): string => (ms < 1000 ? `${rounded(ms)} ms` : `${rounded(ms / 1000)} s`);
export const clock = (unixMs: number): string => timeOfDay.format(unixMs);
export const dateAndClock = (unixMs: number): string => dayAndTime.format(unixMs);
export const plural = (count: number, noun: string): string => `${exact(count)} ${noun}${count === 1 ? "" : "s"}`;
export const percent = (share: number): string => `${Math.round(share * 100)}%`;
export const words = (identifier: string): string => identifier.toLowerCase().replaceAll("_", " ");

export function bytes(count: number): string {
  const power = Math.min(3, Math.floor(Math.log2(Math.max(1, count)) / 10));
  const value = count / 1024 ** power;
  return `${value < 10 ? rounded(value) : exact(value)} ${["B", "KiB", "MiB", "GiB"][power]}`;
}

export function age(ms: number): string {
  return ms < 120_000 ? `${exact(ms / 1000)} s` : `${exact(ms / 60_000)} min`;
}

/** The first few of some names. */
export function few(names: string[]): string {
  return names.slice(0, 4).join(", ") + (names.length > 4 ? ` and ${names.length - 4} more` : "");
}
