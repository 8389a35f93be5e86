// A few links, of which one is current: a part of the address that has only so many values.

import type { JSX } from "preact";
import { linkTo, type Place } from "../data/address";

interface Props {
  label: string;
  part: keyof Place;
  options: readonly string[];
  chosen: string;
}

export function Choice({ label, part, options, chosen }: Props): JSX.Element {
  return (
    <span class="choice" role="group" aria-label={label}>
      {options.map((option) => (
        <a href={linkTo({ [part]: option })} aria-current={option === chosen}>
          by {option}
        </a>
      ))}
    </span>
  );
}

/** The option that the address names, or else the first. */
export function chosenOf<Option extends string>(options: readonly [Option, ...Option[]], named?: string): Option {
  return options.find((option) => option === named) ?? options[0];
}
