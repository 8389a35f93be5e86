// The frame of every panel. It says where the figures came from, and when they are old or lack a part.

import type { ComponentChildren, JSX } from "preact";
import type { Gathered } from "../data/answers";
import { explain } from "../data/api";
import { age, few, plural } from "../data/names";
import type { Polled } from "../data/poll";

interface Props {
  title: string;
  class?: string;
  polled: Polled<object>;
  /** What goes beside the title. */
  tools?: ComponentChildren;
  children: ComponentChildren;
}

export function Panel({ title, class: look = "", polled, tools, children }: Props): JSX.Element {
  const caveat = caveatOf(polled);
  return (
    <section class={`panel ${look} ${polled.isOld ? "old" : ""}`} aria-label={title}>
      <header>
        <h2 title={sourceOf(polled)}>{title}</h2>
        {tools}
      </header>
      {caveat && <p class="caveat">{caveat}</p>}
      {children}
    </section>
  );
}

export function sourceOf({ source }: Polled<unknown>): string | undefined {
  return source && `from ${source.node}, ${age(Date.now() - source.at)} ago`;
}

function caveatOf(polled: Polled<Gathered>): string | undefined {
  const { value: { missing = [], missing_shards = [] } = {}, error } = polled;
  if (polled.isOld) return `Old: ${sourceOf(polled)}. ${explain(error)}`;
  if (error) return explain(error);
  if (missing.length) return `Incomplete: ${few(missing)} did not answer.`;
  if (missing_shards.length) return `Incomplete: ${plural(missing_shards.length, "shard")} did not answer.`;
}

/** Stands in for an empty list. Only a whole and fresh answer shows that there is nothing. */
export function Nothing({ polled, children }: { polled: Polled<object>; children: string }): JSX.Element {
  return <p class="quiet">{caveatOf(polled) ? "" : polled.value ? children : "Asking the nodes…"}</p>;
}
