// What the slowest 1% of recent calls spent their time on, by cause and node.

import { api, type Why } from "../data/api";
import { exact, millis } from "../data/names";
import { sparingly, usePoll } from "../data/poll";

const SECONDS = 10;
const SHOWN = 6;

const percent = (share: number) => `${Math.round(share * 100)}%`;

export function Slowest({ nodes }: { nodes: number }) {
  const slowest = usePoll("why", sparingly(nodes), () => api.get<Why>(`/v1/why?seconds=${SECONDS}&limit=0`)).value
    ?.slowest;
  return (
    <section class="slowest" aria-label="Slowest calls">
      <header>
        <h2 class="grow">Slowest 1%</h2>
        {!!slowest?.calls && (
          <span class="quiet" title={`${exact(slowest.calls)} of the last ${exact(slowest.of_calls)} calls`}>
            {millis(slowest.mean_ms)} · {percent(slowest.unattributed)} unattributed
          </span>
        )}
      </header>
      <ol class="scrolls">
        {slowest?.causes.slice(0, SHOWN).map(({ cause, node, share, mean_ms, meaning }) => (
          <li key={`${cause} ${node}`} title={meaning}>
            <span>
              {cause.replaceAll("_", " ")} <span class="quiet">at {node ?? "a node that has left"}</span>
            </span>
            <span class="bar">
              <i style={{ width: percent(share) }} />
            </span>
            <span>{millis(mean_ms)}</span>
          </li>
        ))}
        {slowest?.calls === 0 && <p class="quiet">No call has been slow lately.</p>}
      </ol>
    </section>
  );
}
