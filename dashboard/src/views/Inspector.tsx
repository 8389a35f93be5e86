// One context: where it lives, its state, why its calls were slow, and a form to call it.

import type { JSX } from "preact";
import { useEffect, useState } from "preact/hooks";
import { linkTo } from "../data/address";
import type { Inspection } from "../data/answers";
import { api } from "../data/api";
import { sight, type Sighting } from "../data/contexts";
import { byName, exact, isPath, lastSegment, parentOf } from "../data/names";
import { usePoll } from "../data/poll";
import { kindIn, type Schema } from "../data/schema";
import { CallForm } from "./CallForm";
import { LongText } from "./LongText";
import { Panel } from "./Panel";
import { useRoving } from "./roving";
import { Matches } from "./Search";
import { Slowest } from "./Slowest";
import { ContextLink } from "./Table";

const STATE_MS = 2000;
/** The schema changes only with an upgrade. */
const SCHEMA_MS = 60_000;
const SHOWN_CHILDREN = 12;

/** Without a selected context, it shows the root. */
export function Inspector({ selected, everyMs }: { selected?: string; everyMs: number }): JSX.Element {
  const path = selected ?? "/";
  const [calls, setCalls] = useState(0);
  const [trail, setTrail] = useState<{ first: string; from: string; to: string }>();
  const schema = usePoll("schema", SCHEMA_MS, () => api.get<Schema>("schema")).value;
  const polled = usePoll<Sighting>(path, STATE_MS, (last) => sight(path, last), calls);
  const seen = polled.value && "inspection" in polled.value ? polled.value : undefined;

  const present = seen?.inspection.context ?? path;
  // The panel outlasts a change of owner, so that the form keeps its call and that call's outcome.
  const first = trail && [trail.from, trail.to].includes(path) ? trail.first : path;
  useEffect(() => {
    if (present === path) return;
    setTrail({ first, from: path, to: present });
    location.replace(linkTo({ context: present }));
  }, [present, path]);

  const tools = selected && (
    <span class="choice">
      {path !== "/" && <a href={linkTo({ context: parentOf(path) })}>its owner</a>}
      <a href={linkTo({ context: undefined })}>close</a>
    </span>
  );
  return (
    <Panel title="Context" class={`inspector ${selected ? "selected" : ""}`} polled={polled} tools={tools}>
      <div class="scrolls" key={first}>
        <h3>{path}</h3>
        <p class="quiet">
          {seen && `on ${seen.inspection.node}`}
          {seen?.replicas && `, with replicas on ${seen.replicas.join(", ")}`}
        </p>
        {trail?.to === path && <p class="quiet">It has changed owner, and was at {trail.from}.</p>}
        {polled.value && "namesakes" in polled.value && (
          <>
            <p class="trouble">No context is at this path.</p>
            <Matches name={lastSegment(path)} found={polled.value.namesakes} />
          </>
        )}
        {seen && <State inspection={seen.inspection} schema={schema} />}
        {schema && <CallForm schema={schema} path={path} called={() => setCalls((calls) => calls + 1)} />}
        {selected && <Slowest context={path} everyMs={everyMs} />}
      </div>
    </Panel>
  );
}

function State({ inspection, schema }: { inspection: Inspection; schema?: Schema }): JSX.Element {
  const { context, fields, truncated = {}, upgrade_error } = inspection;
  return (
    <dl aria-label="State">
      {upgrade_error && <p class="trouble">Its upgrade fails, so this is its stored form: {upgrade_error}</p>}
      {Object.entries(fields).map(([name, value]) => {
        const kind = schema && kindIn(schema, context, name);
        return (
          <div key={name}>
            <dt>{name}</dt>
            <dd>
              {!!truncated[name] && <p class="caveat">{exact(truncated[name])} more are left out.</p>}
              {kind && Array.isArray(value) ? (
                <Children prefix={`${context === "/" ? "" : context}/${kind}:`} names={value} />
              ) : (
                <Value value={value} />
              )}
            </dd>
          </div>
        );
      })}
    </dl>
  );
}

/** A link to each child. A very long list ends in a remark on how many the node left out, which is no name. */
function Children({ prefix, names }: { prefix: string; names: string[] }): JSX.Element {
  const [isWhole, setWhole] = useState(false);
  const children = names.filter((name) => isPath(prefix + name)).sort(byName);
  const shown = isWhole ? children : children.slice(0, SHOWN_CHILDREN);
  return (
    <span class="paths" {...useRoving<HTMLSpanElement>()}>
      {shown.map((name) => (
        <ContextLink key={name} path={prefix + name}>
          {name}
        </ContextLink>
      ))}
      {shown.length < children.length && (
        <button onClick={() => setWhole(true)}>{exact(children.length - shown.length)} more…</button>
      )}
      {!names.length && <span class="quiet">none</span>}
    </span>
  );
}

function Value({ value }: { value: unknown }): JSX.Element {
  const line = JSON.stringify(value);
  if (line.length <= 60) return <code>{line}</code>;
  return (
    <details>
      <summary>
        <code>{line.slice(0, 60)}…</code>
      </summary>
      <LongText text={JSON.stringify(value, null, 2)} />
    </details>
  );
}
