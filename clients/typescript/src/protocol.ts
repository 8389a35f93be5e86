// The messages of `docs/protocol.md`, in the `loom.json` encoding.

export const MAX_CALL_BYTES = 1 << 20;

export interface CallError {
  code: string;
  message: string;
  retry: boolean;
  after_ms?: number;
  moved_to?: string;
  /** False if this copy of the call was declined: it was not applied, and never will be. */
  taken?: boolean;
  /** True if the call's `at` is too far in the future. */
  early?: boolean;
}

export interface Reply {
  op: "reply";
  client: string;
  seq: number;
  stamp?: string;
  ok?: unknown;
  rejected?: { code: string; message: string; moved_to?: string; fields?: Record<string, unknown> };
  error?: CallError;
  via?: string;
  window?: number;
}

export type SubscriptionMessage =
  | { op: "subscribed"; context: string; next: number; incarnation?: number; cluster?: number }
  | { op: "gap"; context: string; next: number; withheld?: boolean }
  | { op: "output"; context: string; n: number; stamp: string; data: unknown }
  | { op: "error"; context?: string; error: CallError; ended?: boolean };

/** Sets the member that the keys lead to, or without a value removes it. */
export type Change = [keys: string[], value?: unknown];

export type MirrorMessage =
  | { op: "update"; id: number; changes: Change[]; stamp?: string; synced?: number; identity?: number }
  | { op: "error"; id: number; error: CallError };

export type NodeMessage =
  | { op: "hello"; node: string; time: number }
  | { op: "window"; calls: number }
  | { op: "via"; context: string; via?: string }
  | Reply
  | SubscriptionMessage
  | MirrorMessage;

export function isPath(text: string): boolean {
  return /^(\/|(\/[\w.-]{1,64}:[\w.-]{1,64})+)$/.test(text);
}
