/** Something that the client can't put right by itself. */
export class LoomError extends Error {
  override name = "LoomError";

  /**
   * `code` is for programs. The client's own are `unreachable`, `closed`, `backlog`, `given_up` and
   * `already_subscribed`.
   */
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${message} (${code})`);
  }
}

/** The event took its place in the order and changed nothing. */
export class Rejected extends LoomError {
  override name = "Rejected";

  constructor(
    code: string,
    message: string,
    /** Its place in the order. */
    readonly stamp: string,
    /** With `no_such_context`: where the context went, if it changed owner lately. */
    readonly movedTo?: string,
    /** The named fields of the application's refusal. */
    readonly fields: Record<string, unknown> = {},
  ) {
    super(code, message);
  }
}

/** A final error. After `unauthorized`, `forbidden` or `expired`, an earlier copy of the call may have taken effect. */
export class Refused extends LoomError {
  override name = "Refused";
  /** @internal Whether no other copy of the call can have taken effect. */
  wasOnlyCopy = false;

  constructor(
    code: string,
    message: string,
    /** With `no_such_context`: where the context went, if it changed owner lately. */
    readonly movedTo?: string,
  ) {
    super(code, message);
  }
}

/** A subscription or a mirror is over: its context was deleted or changed owner, or the caller lost the right to it. */
export class Ended extends Refused {
  override name = "Ended";
}

/** @internal */
export function givenUp(): LoomError {
  return new LoomError("given_up", "the call could not be sent before its deadline");
}
