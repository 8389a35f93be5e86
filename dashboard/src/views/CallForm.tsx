// A form that sends one event. Sending it again, by accident or after a lost reply, is a retry and not a second event.

import type { JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { api } from "../data/api";
import { areAlike, type Call, closeId, type EventId, isOpen, openElsewhere, openId } from "../data/eventIds";
import { judge } from "../data/outcomes";
import { eventsAt, fieldsOf, readArgs, type Schema } from "../data/schema";
import { LongText } from "./LongText";

interface Sent {
  call: Call;
  id: EventId;
  wasSentBefore: boolean;
}

interface Outcome {
  kind: string;
  text: string;
  /** A call that is held back, and the earlier one that it may repeat. */
  doubt?: { call: Call; earlier: Call };
}

function withId(call: Call): Sent {
  return { call, wasSentBefore: isOpen(call), id: openId(call, api.clusterTime()) };
}

export function CallForm({ schema, path, called }: { schema: Schema; path: string; called: () => void }): JSX.Element {
  const events = eventsAt(schema, path);
  const names = Object.keys(events);
  // A stray Enter should change nothing.
  const [name, setName] = useState(names.find((name) => events[name]!.read_only) ?? names[0] ?? "");
  const [outcome, setOutcome] = useState<Outcome>();
  const sent = useRef<Sent>(undefined);
  /** Whether the operator has said that the form repeats no earlier call. */
  const isNew = useRef(false);
  const submitButton = useRef<HTMLButtonElement>(null);
  useLayoutEffect(() => () => void (sent.current = undefined), []);
  const event = events[name];
  if (!event) return <></>;
  const fields = fieldsOf(schema, event);

  const clear = () => {
    sent.current = undefined;
    isNew.current = false;
    setOutcome(undefined);
  };
  const submitForm = (form: HTMLFormElement): void => {
    let args;
    try {
      args = readArgs(fields, (field) => String(new FormData(form).get(field)));
    } catch (error) {
      return setOutcome({ kind: "error", text: (error as Error).message });
    }
    const call = { to: path, event: name, args };
    if (event.read_only) {
      // A read does no harm twice, and is pressed again for a newer answer.
      closeId(call);
      return void send(withId(call));
    }
    if (sent.current && areAlike(sent.current.call, call)) return void send({ ...sent.current, wasSentBefore: true });
    const earlier = isNew.current ? undefined : openElsewhere(call);
    if (!earlier) return void send(withId(call));
    // Forwarding addresses expire, so the page can't always tell a context that has changed owner from a namesake.
    const text = `The same call went to ${earlier.to}, which may have been this context, and its outcome is not known.`;
    setOutcome({ kind: "unsent", text, doubt: { call, earlier } });
  };
  const send = async (sending: Sent): Promise<void> => {
    const { call, id } = (sent.current = sending);
    setOutcome({ kind: "sending", text: "" });
    const reply = await api.call(id, call.to, call.event, call.args).catch(() => undefined);
    called();
    // If the form has changed or is gone, nobody sees this outcome, so the id stays open.
    if (sent.current !== sending) return;
    const verdict = judge(reply, sending.wasSentBefore);
    if (verdict.kind !== "unknown") closeId(call);
    if (verdict.kind === "error") sent.current = undefined;
    setOutcome(verdict);
  };
  // This sends nothing, so a double click on it is as harmless as one on Call.
  const startAnew = () => {
    submitButton.current!.focus();
    if (sent.current) closeId(sent.current.call);
    clear();
    isNew.current = outcome?.doubt !== undefined;
  };
  return (
    <form
      class="call"
      onSubmit={(submit) => {
        submit.preventDefault();
        submitForm(submit.currentTarget);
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
          {sent.current && sent.current.call.to !== path && <p class="quiet">It was sent to {sent.current.call.to}.</p>}
          {outcome.doubt && (
            <button type="button" onClick={() => void send(withId(outcome.doubt!.earlier))}>
              Ask for its outcome
            </button>
          )}
          {(sent.current || outcome.doubt) && !event.read_only && outcome.kind !== "sending" && (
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
