// Moves and failovers, newest first.

import { useState } from "preact/hooks";
import type { Happening } from "../data/activity";
import { clock } from "../data/names";

const SHOWN = 100;

export function Activity({ happenings, select }: { happenings: Happening[]; select: (path: string) => void }) {
  const [withMoves, setWithMoves] = useState(true);
  const shown = happenings.filter(({ kind }) => withMoves || kind !== "move").slice(0, SHOWN);
  return (
    <section class="activity" aria-label="Moves and failovers">
      <header>
        <h2 class="grow">Moves and failovers</h2>
        <span class="toggle">
          <button aria-pressed={!withMoves} onClick={() => setWithMoves(!withMoves)}>
            hide moves
          </button>
        </span>
      </header>
      <ol class="scrolls">
        {shown.map(({ kind, at, subject, detail }) => (
          <li key={`${kind} ${at} ${subject}`}>
            <time class="quiet">{clock(at)}</time>
            <span class={`tag ${kind}`}>{kind}</span>
            <span>
              {kind === "move" ? (
                <button class="link" onClick={() => select(subject)}>
                  {subject}
                </button>
              ) : (
                <code>{subject}</code>
              )}{" "}
              <span class="quiet">{detail}</span>
            </span>
          </li>
        ))}
        {shown.length === 0 && <p class="quiet">None yet.</p>}
      </ol>
    </section>
  );
}
