// Goes to a context by its path, or finds it by its name.

import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";
import { go } from "../data/address";
import type { Found } from "../data/answers";
import { explain } from "../data/api";
import { find } from "../data/contexts";
import { isPath } from "../data/names";
import { useRoving } from "./roving";
import { ContextLink } from "./Table";

export function Search(): JSX.Element {
  const [result, setResult] = useState<{ name: string; found: Found } | string>();
  const input = useRef<HTMLInputElement>(null);
  /** Tells the latest search from those that it has overtaken. */
  const searches = useRef(0);
  const dismiss = (): void => {
    searches.current += 1;
    setResult(undefined);
  };

  const submit = async (event: Event): Promise<void> => {
    event.preventDefault();
    dismiss();
    const [name, search] = [input.current!.value.trim(), searches.current];
    if (!name) return;
    if (name.includes("/")) {
      const path = `/${name.replace(/\s*([/:])\s*/g, "$1").replace(/^\/|\/$/g, "")}`;
      return isPath(path)
        ? go({ context: path })
        : setResult(`“${name}” is no path. A path is like /region:7/room:12.`);
    }
    setResult("Searching…");
    const found = await find(name).catch(explain);
    if (search !== searches.current) return;
    if (typeof found === "string") return setResult(found);
    const only = found.found.length === 1 && isWhole(found) ? found.found[0] : undefined;
    setResult(only ? undefined : { name, found });
    if (only) go({ context: only.context });
  };
  return (
    <form
      class="search"
      role="search"
      onSubmit={submit}
      onKeyDown={(event) => event.key === "Escape" && dismiss()}
      onClick={(event) => {
        if (!(event.target instanceof HTMLAnchorElement)) return;
        input.current!.focus();
        dismiss();
      }}
    >
      <input
        ref={input}
        aria-label="Find a context"
        placeholder="Find a name or a path"
        autocapitalize="none"
        spellcheck={false}
        onInput={dismiss}
      />
      <div class="results" aria-live="polite">
        {typeof result === "object" ? <Matches {...result} /> : result}
      </div>
    </form>
  );
}

function isWhole({ missing, missing_shards, truncated }: Found): boolean {
  return !missing?.length && !missing_shards?.length && !truncated;
}

export function Matches({ name, found }: { name: string; found: Found }): JSX.Element {
  const caveat = found.truncated
    ? "There may be more. Try kind:name."
    : "Some shards did not answer, so there may be more.";
  return (
    <div class="matches" {...useRoving<HTMLDivElement>()}>
      {found.found.map(({ context }) => (
        <ContextLink key={context} path={context} />
      ))}
      {isWhole(found) ? !found.found.length && <p>No context is named “{name}”.</p> : <p class="caveat">{caveat}</p>}
    </div>
  );
}
