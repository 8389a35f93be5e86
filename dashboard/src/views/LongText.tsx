// Text that may have megabytes, which a browser is slow to lay out. It is never cut without a word.

import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { exact } from "../data/names";

const SHOWN_CHARACTERS = 20_000;

export function LongText({ text }: { text: string }): JSX.Element {
  const [wantsAll, setWantsAll] = useState(false);
  const isLong = text.length > SHOWN_CHARACTERS;
  return (
    <div class="long-text">
      <pre>{isLong && !wantsAll ? `${text.slice(0, SHOWN_CHARACTERS)}…` : text}</pre>
      {isLong && (
        <button type="button" onClick={() => setWantsAll(!wantsAll)}>
          {wantsAll ? "Show less" : `Show all ${exact(text.length)} characters`}
        </button>
      )}
    </div>
  );
}
