// Every change that an operator makes goes through this dialog. It fixes what is changed when it opens, so neither a
// second click nor a list that moves beneath the pointer can change anything else.

import type { JSX } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { explain, Refusal } from "../data/api";

export interface Action {
  /** What the button says, such as "Drain n3". */
  name: string;
  consequence: string;
  /** Makes the change, and tells what came of it. It must be safe to repeat. */
  run: () => Promise<string>;
}

interface Outcome {
  kind: "working" | "ok" | "error";
  text: string;
}

interface Props {
  action: Action;
  /** What follows from the change, as of now. It may stop being true, so it is no part of the action's answer. */
  afterwards?: string;
  close: () => void;
}

export function Confirm({ action, afterwards, close }: Props): JSX.Element {
  const dialog = useRef<HTMLDialogElement>(null);
  const [outcome, setOutcome] = useState<Outcome>();
  useLayoutEffect(() => dialog.current!.showModal(), []);
  const mayRun = !outcome || outcome.kind === "error";

  const run = async (): Promise<void> => {
    setOutcome({ kind: "working", text: "It goes on if you close this." });
    try {
      setOutcome({ kind: "ok", text: await action.run() });
    } catch (error) {
      const isUnknown = !(error instanceof Refusal) || error.status >= 500;
      const advice = isUnknown ? " It may have been done. To ask again is safe." : "";
      setOutcome({ kind: "error", text: explain(error) + advice });
    }
  };
  return (
    <dialog ref={dialog} aria-label={action.name} onClose={close}>
      <h2>{action.name}</h2>
      <p>{action.consequence}</p>
      <div class="row">
        {/* The first button takes the focus, so a second Enter changes nothing. */}
        <button onClick={(click) => click.detail < 2 && dialog.current!.close()}>{outcome ? "Close" : "Cancel"}</button>
        <button class="primary" aria-disabled={!mayRun} onClick={(click) => click.detail < 2 && mayRun && run()}>
          {outcome?.kind === "error" ? "Ask again" : action.name}
        </button>
      </div>
      <output>
        {outcome && <span class={`tag ${outcome.kind}`}>{outcome.kind}</span>} {outcome?.kind === "ok" && afterwards}
        {outcome?.text}
      </output>
    </dialog>
  );
}
