// Dead letters or parked tasks, a page at a time, to retry or to discard.

import type { JSX } from "preact";
import { useState } from "preact/hooks";
import { dateAndClock, plural } from "../data/names";
import { usePoll } from "../data/poll";
import { type Endpoint, fetchPage, isHarmless, type Item, settle } from "../data/setAside";
import { type Action, Confirm } from "./Confirm";
import { Nothing, Panel } from "./Panel";
import { type Column, ContextLink, Table } from "./Table";

const WORDING = {
  "dead-letters": {
    title: "Dead letters",
    noun: "dead letter",
    retry: "Each is sent to its receiver once more. If it is rejected again, it comes back as a new dead letter.",
    discard: "None of them will ever be delivered. This can't be undone.",
  },
  tasks: {
    title: "Parked tasks",
    noun: "parked task",
    retry: "Each keeps its idempotency key, so this is safe while the other side remembers that key.",
    discard: "None of them will get a result, though its call may have had its effect. This can't be undone.",
  },
};

function risksOf(items: Item[]): string {
  const orphaned =
    "Its context was deleted. The one that is at its address now gets the result, even if it is a stranger.";
  const applied = "It may have had its effect before a restore, and would then have it twice.";
  const unknown = "It has never met its receiver. The context at that address may get it, even if that is a stranger.";
  return items
    .flatMap((item) => [item.orphaned && orphaned, item.mayBeApplied && applied, item.receiverUnknown && unknown])
    .filter(Boolean)
    .join(" ");
}

export function SetAside({ endpoint, everyMs }: { endpoint: Endpoint; everyMs: number }): JSX.Element {
  const wording = WORDING[endpoint];
  const [after, setAfter] = useState<string>();
  const [changes, setChanges] = useState(0);
  const [action, setAction] = useState<Action>();
  const polled = usePoll(`${endpoint} ${after}`, everyMs, () => fetchPage(endpoint, after), changes);
  const { items = [], next } = polled.value ?? {};
  const harmless = items.filter(isHarmless);

  const propose = (verb: "retry" | "discard", chosen: Item[]): void =>
    setAction({
      name: `${verb === "retry" ? "Retry" : "Discard"} ${plural(chosen.length, wording.noun)}`,
      consequence: (verb === "retry" && risksOf(chosen)) || wording[verb],
      run: async () => {
        const found = await settle(endpoint, verb, chosen).finally(() => setChanges((count) => count + 1));
        const others = "The others were not found as they had been listed. Any that still wait are in the list.";
        return found === chosen.length ? "Done." : `Done for ${found} of ${chosen.length}. ${others}`;
      },
    });
  const columns: Column<Item>[] = [
    { title: "Context", cell: (item) => <ContextLink path={item.context} /> },
    {
      title: "What",
      cell: (item) => (
        <>
          <code>{item.what}</code>
          {item.input !== null && <code class="input quiet">{JSON.stringify(item.input)}</code>}
        </>
      ),
    },
    {
      title: "Why",
      cell: (item) => (
        <span class="prose">
          {item.mayBeApplied && <strong>{item.undone ? "Undone by a restore. " : "May be applied. "}</strong>}
          {item.receiverUnknown && !item.undone && <strong>Receiver unknown. </strong>}
          {item.why} <time class="quiet">{dateAndClock(item.at)}</time>
        </span>
      ),
    },
    {
      title: "Actions",
      cell: (item) => (
        <span class="actions">
          {!item.undone && <button onClick={() => propose("retry", [item])}>Retry</button>}{" "}
          <button onClick={() => propose("discard", [item])}>Discard</button>
        </span>
      ),
    },
  ];
  const tools = (
    <>
      {after && <button onClick={() => setAfter(undefined)}>First page</button>}
      {next && <button onClick={() => setAfter(next)}>Next page</button>}
      {harmless.length > 1 && (
        <button onClick={() => propose("retry", harmless)}>
          Retry these {harmless.length}
          {harmless.length < items.length && `, without ${items.length - harmless.length} in doubt`}
        </button>
      )}
    </>
  );
  return (
    <Panel title={wording.title} polled={polled} tools={tools}>
      {items.length ? (
        <Table columns={columns} rows={items} keyOf={(item) => item.id} />
      ) : (
        <Nothing polled={polled}>{after || next ? "This page has none." : `There are no ${wording.noun}s.`}</Nothing>
      )}
      {action && <Confirm action={action} close={() => setAction(undefined)} />}
    </Panel>
  );
}
