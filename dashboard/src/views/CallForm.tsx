// A form that sends one event. Sending it again, by accident or after a lost reply, is a retry and not a second event.

import type { JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { api } from "../data/api";
import { closeId, type EventId, openId } from "../data/eventIds";
import { eventsAt, fieldsOf, readArgs, type Schema } from "../data/schema";
import { LongText } from "./LongText";

const NO_REPLY = "No reply came. Press Call to ask again: the event will not run twice.";

interface Sent {
  /** Its target, event and arguments, as text. */
  call: string;
  id: EventId;
}

export function CallForm({ schema, path, called }: { schema: Schema; path: string; called: () => void }): JSX.Element {
  const events = eventsAt(schema, path);
  const names = Object.keys(events);
  // A stray Enter should change nothing.
  const [name, setName] = useState(names.find((name) => events[name]!.read_only) ?? names[0] ?? "");
  const [outcome, setOutcome] = useState<{ kind: string; text: string }>();
  const sent = useRef<Sent>(undefined);
  const submitButton = useRef<HTMLButtonElement>(null);
  useLayoutEffect(() => () => void (sent.current = undefined), []);
  const event = events[name];
  if (!event) return <></>;
  const fields = fieldsOf(schema, event);

  const clear = () => {
    sent.current = undefined;
    setOutcome(undefined);
  };
  const send = async (form: HTMLFormElement) => {
    let args;
    try {
      args = readArgs(fields, (field) => String(new FormData(form).get(field)));
    } catch (error) {
      return setOutcome({ kind: "error", text: (error as Error).message });
    }
    const call = JSON.stringify([path, name, args]);
    // A read does no harm twice, and is pressed again for a newer answer.
    if (event.read_only) closeId(call);
    if (event.read_only || sent.current?.call !== call) sent.current = { call, id: openId(call, api.clusterTime()) };
    const sending = sent.current;
    setOutcome({ kind: "sending", text: "" });
    const reply = await api.call(sending.id, path, name, args).catch(() => undefined);
    called();
    // If the form has changed or is gone, nobody sees this outcome, so the id stays open.
    if (sent.current !== sending) return;
    const kind = ["ok", "rejected", "error"].find((kind) => reply && kind in reply);
    if (kind === "ok" || kind === "rejected") closeId(call);
    setOutcome({ kind: kind ?? "error", text: kind ? JSON.stringify(reply![kind], null, 1) : NO_REPLY });
  };
  // This sends nothing, so a double click on it is as harmless as one on Call.
  const startAnew = () => {
    submitButton.current!.focus();
    if (sent.current) closeId(sent.current.call);
    clear();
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
            clear();
          }}
        >
          {names.map((name) => (
            <option key={name} value={name}>
              {events[name]!.read_only ? `${name} (read-only)` : name}
            </option>
          ))}
        </select>
        <button ref={submitButton} class="primary" aria-busy={outcome?.kind === "sending"}>
          Call
        </button>
      </div>
      {outcome && (
        <output>
          <span class={`tag ${outcome.kind}`}>{outcome.kind}</span>
          <LongText text={outcome.text} />
          {sent.current && !event.read_only && outcome.kind !== "sending" && (
            <button type="button" class="quiet" title="Lets Call send the same as a second event" onClick={startAnew}>
              New event
            </button>
          )}
        </output>
      )}
      {event.description && <p class="quiet">{event.description}</p>}
      {fields.map((field) => (
        <label key={`${name} ${field.name}`} class="row" title={field.description}>
          <span>{field.name}</span>
          <input
            name={field.name}
            placeholder={field.required ? field.type : `${field.type}, optional`}
            onInput={clear}
          />
        </label>
      ))}
    </form>
  );
}
