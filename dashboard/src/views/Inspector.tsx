// One context: where it lives, its state, and a form to call it.

import { useState } from "preact/hooks";
import { api, Refusal } from "../data/api";
import { byName, isPath } from "../data/names";
import { usePoll } from "../data/poll";
import { kindIn, type Schema } from "../data/schema";
import { CallForm, SHOWN_CHARACTERS } from "./CallForm";

const STATE_MS = 2000;
/** The schema changes only with an upgrade. */
const SCHEMA_MS = 60_000;
const SHOWN_CHILDREN = 12;

export function Inspector({ path, select }: { path: string; select: (path: string) => void }) {
  const [calls, setCalls] = useState(0);
  const [draft, setDraft] = useState<{ of: string; text: string }>();
  const typed = draft?.of === path ? draft.text : path;
  const query = `?context=${encodeURIComponent(path)}`;
  const schema = usePoll("schema", SCHEMA_MS, () => api.get<Schema>("/v1/schema")).value;
  const where = usePoll(path, STATE_MS, () => api.get<{ node: string; copies: string[] }>(`/v1/where${query}`)).value;
  const { value: state, error } = usePoll(`${path} ${calls}`, STATE_MS, () =>
    api.get<{ fields: Record<string, unknown> }>(`/v1/inspect${query}`, { exact: true }),
  );
  const gone = error instanceof Refusal && error.status === 404;

  const go = (event: Event) => {
    event.preventDefault();
    setDraft(undefined);
    if (isPath(typed)) select(typed);
  };
  return (
    <section class="inspector" aria-label="Context">
      <form onSubmit={go}>
        <input
          aria-label="Path"
          aria-invalid={!isPath(typed)}
          spellcheck={false}
          value={typed}
          onInput={(event) => setDraft({ of: path, text: event.currentTarget.value })}
        />
      </form>
      <p class="quiet">{where ? `on ${where.node}, with replicas on ${where.copies.join(", ")}` : "\u00a0"}</p>
      <div class="scrolls">
        {error && <p class="trouble">{error.message}</p>}
        <dl aria-label="State">
          {Object.entries((!gone && state?.fields) || {}).map(([name, value]) => {
            const kind = schema && kindIn(schema, path, name);
            return (
              <div key={name}>
                <dt>{name}</dt>
                <dd>
                  {kind && Array.isArray(value) ? (
                    <Children
                      key={path}
                      prefix={`${path === "/" ? "" : path}/${kind}:`}
                      names={value}
                      select={select}
                    />
                  ) : (
                    <Value value={value} />
                  )}
                </dd>
              </div>
            );
          })}
        </dl>
        {schema && <CallForm key={path} schema={schema} path={path} called={() => setCalls((calls) => calls + 1)} />}
      </div>
    </section>
  );
}

/** A button for each child. A very long list ends in a remark on how many the node left out, which is no name. */
function Children({ prefix, names, select }: { prefix: string; names: string[]; select: (path: string) => void }) {
  const [isWhole, setWhole] = useState(false);
  const children = names.filter((name) => isPath(prefix + name)).sort(byName);
  const shown = isWhole ? children : children.slice(0, SHOWN_CHILDREN);
  return (
    <span class="children">
      {shown.map((name) => (
        <button key={name} title={prefix + name} onClick={() => select(prefix + name)}>
          {name}
        </button>
      ))}
      {shown.length < children.length ? (
        <button class="quiet" onClick={() => setWhole(true)}>
          more…
        </button>
      ) : (
        <span class="quiet">{names.length ? names.slice(children.length) : "none"}</span>
      )}
    </span>
  );
}

function Value({ value }: { value: unknown }) {
  const line = JSON.stringify(value);
  if (line.length <= 60) return <code>{line}</code>;
  return (
    <details>
      <summary>
        <code>{line.slice(0, 80)}</code>
      </summary>
      <pre>{JSON.stringify(value, null, 2).slice(0, SHOWN_CHARACTERS)}</pre>
    </details>
  );
}
