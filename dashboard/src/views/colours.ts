// The colours that carry meaning: heat for load, and a hue for each node.

const HEAT = [
  [30, 37, 58],
  [52, 58, 130],
  [128, 62, 158],
  [214, 72, 118],
  [251, 140, 70],
  [255, 232, 140],
] as const;

/** Few enough that 60,000 cells need no new strings. */
const SHADES = 64;

export const HEAT_SHADES = Array.from({ length: SHADES }, (_, shade) => {
  const place = (shade / SHADES) * (HEAT.length - 1);
  const [from, to] = [HEAT[Math.floor(place)]!, HEAT[Math.floor(place) + 1]!];
  return `rgb(${from.map((value, channel) => Math.round(value + (to[channel]! - value) * (place % 1))).join(" ")})`;
});

export const ALARM = "#ff5d6c";
export const UNKNOWN = "#4a5470";

/** From 0 to 1, logarithmic: one room may be a thousand times as busy as its neighbours. */
export function warmth(load: number, hottest: number): number {
  return Math.min(1, Math.log1p(load) / Math.log1p(hottest));
}

/** The top of the scale: a power of ten, so that it seldom changes. */
export function scaleFor(load: number): number {
  return Math.max(10_000, 10 ** Math.ceil(Math.log10(load || 1)));
}

export function heatColour(warm: number): string {
  return HEAT_SHADES[Math.round(Math.max(0, Math.min(1, warm)) * (SHADES - 1))]!;
}

export type Palette = Map<string, string>;

/** None is red, which means down. */
const DISTINCT = ["#5cc8ff", "#ffb454", "#7ee0a3", "#c39bff", "#f3e56b", "#ff9ad5", "#4f86f7", "#2fbfae"];

export function paletteFor(names: string[]): Palette {
  const spun = (index: number) => `hsl(${Math.round(30 + ((index * 114.6) % 300))} 62% ${52 + (index % 3) * 10}%)`;
  return new Map(names.map((name, index) => [name, DISTINCT[index] ?? spun(index)]));
}
