// JSON in which no number changes on the way. JavaScript's own rounds large integers, and writes NaN as `null`.

/** Begins a string that stands for a number while `JSON` has it. Being random, it begins no other. */
const MARK = crypto.getRandomValues(new Uint32Array(4)).join("-") + ":";

/** An integer that a `number` can't hold exactly becomes a `bigint`. */
export function parse(text: string): unknown {
  if (!/[:,[]\s*-?\d{16,}\s*[,\]}]/.test(text)) return JSON.parse(text);
  let isInString = false;
  const marked = text.replace(/\\.|"|-?\d[\d.eE+-]*/g, (token) => {
    if (token === '"') isInString = !isInString;
    return isInString || !/^-?\d+$/.test(token) || Number.isSafeInteger(Number(token)) ? token : `"${MARK}${token}"`;
  });
  return JSON.parse(marked, (_, value) =>
    typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}

/** A `bigint` is written with all its digits, and a zero with its sign but no fraction, so that only a float keeps that sign. Throws for a number that is not finite. */
export function stringify(whole: unknown): string {
  const marked = JSON.stringify(whole, (_, value) => {
    if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON has no ${value}`);
    if (Object.is(value, -0)) return `${MARK}-0`;
    return typeof value === "bigint" ? MARK + value : value;
  });
  return marked.includes(MARK) ? marked.replace(new RegExp(`"${MARK}(-?\\d+)"`, "g"), "$1") : marked;
}
