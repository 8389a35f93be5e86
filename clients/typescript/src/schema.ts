// Types that look up an event's arguments and result from a path, in what `loom generate typescript` writes.

interface Context {
  events: object;
  output: unknown;
}

/** Each kind of context by its name, and the root as `/`. */
export type Application<A> = { [Kind in keyof A]: Context };

/** For a client without generated types. */
export type AnyApplication = Record<
  string,
  { events: Record<string, { args: unknown; result: unknown; rejection: string }>; output: unknown }
>;

type LastKind<Rest> = Rest extends `${string}/${infer Later}`
  ? LastKind<Later>
  : Rest extends `${infer Kind}:${string}`
    ? Kind
    : string;

/** The context at a path. If the path's kind is not known when compiling, every context. */
type ContextAt<A, Path> = A[(Path extends "/" ? "/" : LastKind<Path>) & keyof A];

type NamesIn<C> = C extends Context ? keyof C["events"] & string : never;

type PartOf<C, Name, Part extends string> = C extends Context
  ? Name extends keyof C["events"]
    ? C["events"][Name][Part & keyof C["events"][Name]]
    : never
  : never;

export type EventName<A, Path> = NamesIn<ContextAt<A, Path>>;
export type ArgsOf<A, Path, Name> = PartOf<ContextAt<A, Path>, Name, "args">;
export type ResultOf<A, Path, Name> = PartOf<ContextAt<A, Path>, Name, "result">;
export type RejectionOf<A, Path, Name> = PartOf<ContextAt<A, Path>, Name, "rejection">;
export type OutputOf<A, Path> = ContextAt<A, Path> extends { output: infer Output } ? Output : never;
export type ViewOf<A, Path> = ContextAt<A, Path> extends { view: infer View } ? View : unknown;
/** The type of each feed's records. */
export type FeedsOf<A> = ContextAt<A, "/"> extends { feeds: infer Feeds } ? Feeds : Record<string, unknown>;
