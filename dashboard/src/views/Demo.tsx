// The demo's buttons. The process that runs the demo serves them, and names its port in the page's address.

import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { go } from "../data/address";
import { explain, readAnswer } from "../data/api";
import { age, exact, plural } from "../data/names";
import { isRunning, type KnownNode } from "../data/overview";
import { usePoll } from "../data/poll";

interface Gold {
  expected: number;
  audited: number;
  audits: number;
  mismatches: number;
  /** How often players or regions were added or removed, with gold that the demo knows nothing of. */
  recounts: number;
}

interface DemoState {
  festival: { region: string; seconds_left: number } | null;
  killed: { node: string; back_in_s: number }[];
  gold: Gold;
  audit_age_ms: number | null;
}

const ANSWER_MS = 5000;
/** The demo audits every second. */
const AUDIT_OVERDUE_MS = 4000;
/** For so long after a press, its refusal is shown, and Kill stays with its node. */
const PRESS_LASTS_MS = 3000;

/** Only a port is taken from the address, so a link can't point the buttons at another host. */
export function demoPort(): string | undefined {
  return new URLSearchParams(location.search).get("demo")?.match(/^\d{1,5}$/)?.[0];
}

export function Demo({ port, nodes, picked }: { port: string; nodes: KnownNode[]; picked?: string }): JSX.Element {
  const ask = async <T,>(path: string, request: RequestInit = {}): Promise<T> => {
    const url = `http://${location.hostname}:${port}/demo${path}`;
    return readAnswer<T>(await fetch(url, { ...request, signal: AbortSignal.timeout(ANSWER_MS) }));
  };
  const { value: demo, isOld, source } = usePoll(port, 500, () => ask<DemoState>(""));
  const [pressed, setPressed] = useState<{ refusal?: string }>();
  const [victim, setVictim] = useState<string>();
  useEffect(() => {
    const timer = setTimeout(() => setPressed(undefined), PRESS_LASTS_MS);
    return () => clearTimeout(timer);
  }, [pressed]);
  if (!demo || !source) return <></>;

  const press = (path: string, body: object): void => {
    setPressed({});
    const request = { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
    ask(path, request).catch((error) => setPressed({ refusal: explain(error) }));
  };
  const { festival, killed, gold } = demo;
  const isDying = (name?: string) => killed.some(({ node }) => node === name) || (!!pressed && name === victim);
  const busiest = nodes.filter((node) => isRunning(node.state)).sort((a, b) => b.events_per_s - a.events_per_s)[0];
  // The button stays with the node that it killed, so that pressing it again kills no other.
  const named = picked ?? (isDying(victim) ? victim : undefined);
  const target = named ?? busiest?.name;
  const mayKill = !isOld && !!target && !isDying(target);
  const kill = (): void => {
    setVictim(target);
    press("/kill", { node: target });
    if (picked) go({ node: undefined });
  };
  const mayOpen = !isOld && !festival;
  const open = (): void => {
    if (!isDying(victim)) setVictim(undefined);
    press("/festival", {});
  };

  const story = killed.map(({ node, back_in_s }) => `${node} is dead, and restarts in ${exact(back_in_s)} s.`);
  if (festival) story.push(`A festival in ${festival.region}, for ${exact(festival.seconds_left)} s more.`);
  const idle = "Emberfall is being played by bots. Crowd one region, or kill a node, and watch the map.";
  return (
    <section class="panel demo" aria-label="Demo">
      <button class="primary" aria-disabled={!mayOpen} onClick={(click) => mayOpen && click.detail < 2 && open()}>
        Open a festival
      </button>
      <button class="danger" aria-disabled={!mayKill} onClick={() => mayKill && kill()}>
        Kill {named ?? "a node"}
      </button>
      <p class="grow">
        {isOld ? "The demo does not answer." : story.join(" ") || idle}{" "}
        <span class="trouble" aria-live="polite">
          {pressed?.refusal}
        </span>
      </p>
      {demo.audit_age_ms !== null && <GoldCheck gold={gold} ageMs={demo.audit_age_ms + Date.now() - source.at} />}
    </section>
  );
}

function GoldCheck({ gold, ageMs }: { gold: Gold; ageMs: number }): JSX.Element {
  const verdict = (): [string, string] => {
    if (gold.mismatches) return ["bad", `should be ${exact(gold.expected)}: ${plural(gold.mismatches, "audit")} wrong`];
    if (ageMs > AUDIT_OVERDUE_MS) return ["poor", `not audited for ${age(ageMs)}`];
    if (gold.recounts) return ["poor", "conserved since players or regions were added or removed"];
    return ["good", `✓ conserved in ${plural(gold.audits, "audit")}`];
  };
  const [mood, text] = verdict();
  return (
    <p class={`gold ${mood}`}>
      <b>{exact(gold.audited)} gold</b>
      {text}
    </p>
  );
}
