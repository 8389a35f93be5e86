// What a reply says about its event, which is not always what it says about the copy that was just sent.

export interface Verdict {
  /** A `repeat` has committed, but perhaps not by this copy. */
  kind: "ok" | "repeat" | "rejected" | "error" | "unknown";
  text: string;
}

const ASK_AGAIN = "Press Call to ask again: the event will not run twice.";

export function judge(reply: Record<string, unknown> | undefined, wasSentBefore: boolean): Verdict {
  const kind = (["ok", "rejected", "error"] as const).find((kind) => reply && kind in reply);
  if (!reply || !kind) return { kind: "unknown", text: `No reply came. ${ASK_AGAIN}` };
  const text = JSON.stringify(reply[kind], null, 1);
  if (kind === "error" && (reply.error as { retry?: boolean }).retry)
    return { kind: "unknown", text: `It may have been done. ${ASK_AGAIN}\n${text}` };
  if (!wasSentBefore || kind === "rejected") return { kind, text };
  return kind === "ok"
    ? {
        kind: "repeat",
        text: `It was sent before, and has been done only once. For another, press New event.\n${text}`,
      }
    : { kind: "unknown", text: `It was sent before, and may have been done then.\n${text}` };
}
