// The demo's buttons. The process that runs the demo serves them, and names its port in the page's address.

import { useState } from "preact/hooks";
import { readAnswer } from "../data/api";
import { exact, plural } from "../data/names";
import { usePoll } from "../data/poll";

interface DemoState {
  festival: { region: string; seconds_left: number } | null;
  killed: { node: string; back_in_s: number }[];
  gold: { expected: number; audited: number; audits: number; mismatches: number };
}

const ANSWER_MS = 5000;

/** Only a port is taken from the address, so a link can't point the buttons at another host. */
export function demoPort() {
  return new URLSearchParams(location.search).get("demo")?.match(/^\d{1,5}$/)?.[0];
}

export function Demo({ port, node, unpick }: { port: string; node?: string; unpick: () => void }) {
  const ask = async <T,>(path: string, request: RequestInit = {}) => {
    const url = `http://${location.hostname}:${port}/demo${path}`;
    return readAnswer<T>(await fetch(url, { ...request, signal: AbortSignal.timeout(ANSWER_MS) }));
  };
  const { value: demo, error } = usePoll(port, 500, () => ask<DemoState>(""));
  const [refusal, setRefusal] = useState<string>();
  const press = (path: string, body: object) => {
    setRefusal(undefined);
    unpick();
    const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
    ask(path, request).catch((error: Error) => setRefusal(error.message));
  };
  if (!demo) return null;

  const { festival, killed, gold } = demo;
  const story = [
    ...killed.map(
      ({ node, back_in_s }) => `${node} is dead, and other nodes take over. It restarts in ${exact(back_in_s)} s.`,
    ),
    ...(festival
      ? [`A festival in ${festival.region}, for ${exact(festival.seconds_left)} s more: its rooms spread out.`]
      : []),
  ];
  const idle = "Emberfall is being played by bots. Crowd one region, or kill a node, and watch the map.";
  return (
    <section class="demo" aria-label="Demo">
      <button class="primary" disabled={!!festival || !!error} onClick={() => press("/festival", {})}>
        Open a festival
      </button>
      <button class="danger" disabled={!!error} onClick={(click) => click.detail < 2 && press("/kill", { node })}>
        Kill {node ?? "a node"}
      </button>
      <p class="grow" aria-live="polite">
        {error ? "The demo has stopped." : story.join(" ") || idle} <span class="trouble">{refusal}</span>
      </p>
      {gold.audits > 0 && (
        <p class={`gold ${gold.mismatches ? "trouble" : ""}`}>
          <b>{exact(gold.audited)} gold</b>
          {gold.mismatches
            ? `should be ${exact(gold.expected)}: ${plural(gold.mismatches, "audit")} wrong`
            : `✓ conserved in ${plural(gold.audits, "audit")}`}
        </p>
      )}
    </section>
  );
}
