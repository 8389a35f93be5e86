// One context: where it lives, its state, and a form to call it.

import { useState } from "preact/hooks";
import { api, Refusal } from "../data/api";
import { byName, isPath } from "../data/names";
import { usePoll } from "../data/poll";
import { eventsAt, fieldsOf, kindIn, readArgs, type Schema } from "../data/schema";

const STATE_MS = 2000;
/** The schema changes only with an upgrade. */
const SCHEMA_MS = 60_000;
const SHOWN_CHARACTERS = 20_000;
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

function CallForm({ schema, path, called }: { schema: Schema; path: string; called: () => void }) {
  const events = eventsAt(schema, path);
  const names = Object.keys(events);
  // A stray Enter should change nothing.
  const [name, setName] = useState(names.find((name) => events[name]!.read_only) ?? names[0] ?? "");
  const [outcome, setOutcome] = useState<{ kind: string; text: string }>();
  const event = events[name];
  if (!event) return null;
  const fields = fieldsOf(schema, event);

  const send = async (form: HTMLFormElement) => {
    let args;
    try {
      args = readArgs(fields, (field) => String(new FormData(form).get(field)));
    } catch (error) {
      return setOutcome({ kind: "error", text: (error as Error).message });
    }
    setOutcome({ kind: "sending", text: "" });
    const reply = await api.call(path, name, args).catch(() => undefined);
    const kind = ["ok", "rejected", "error"].find((kind) => reply && kind in reply);
    const text = kind ? JSON.stringify(reply![kind], null, 1) : "No reply came. The event may or may not have run.";
    setOutcome({ kind: kind ?? "error", text });
    called();
  };
  return (
    <form
      class="call"
      onSubmit={(submit) => {
        submit.preventDefault();
        void send(submit.currentTarget);
      }}
    >
      <div class="row">
        <select
          aria-label="Event"
          value={name}
          onChange={(change) => {
            setName(change.currentTarget.value);
            setOutcome(undefined);
          }}
        >
          {names.map((name) => (
            <option value={name}>{events[name]!.read_only ? `${name} (read-only)` : name}</option>
          ))}
        </select>
        <button class="primary" disabled={outcome?.kind === "sending"}>
          Call
        </button>
      </div>
      {event.description && <p class="quiet">{event.description}</p>}
      {fields.map((field) => (
        <label key={`${name} ${field.name}`} class="row" title={field.description}>
          <span>{field.name}</span>
          <input name={field.name} placeholder={field.required ? field.type : `${field.type}, optional`} />
        </label>
      ))}
      {outcome && (
        <output>
          <span class={`tag ${outcome.kind}`}>{outcome.kind}</span>
          <code>{outcome.text.slice(0, SHOWN_CHARACTERS)}</code>
        </output>
      )}
    </form>
  );
}
