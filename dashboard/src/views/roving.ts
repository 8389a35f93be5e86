// A long list is one tab stop, and the arrow keys move within it.

import type { RefObject } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";

const STEPS: Record<string, number> = {
  ArrowDown: 1,
  ArrowRight: 1,
  ArrowUp: -1,
  ArrowLeft: -1,
  End: Infinity,
  Home: -Infinity,
};

interface Roving<T> {
  ref: RefObject<T | null>;
  onKeyDown: (event: KeyboardEvent) => void;
}

/** Gives the attributes for the list's element. */
export function useRoving<T extends HTMLElement>(): Roving<T> {
  const ref = useRef<T>(null);
  const stops = (): HTMLElement[] => [...(ref.current?.querySelectorAll<HTMLElement>("a, button") ?? [])];
  const focused = document.activeElement as HTMLElement;
  const place = stops().indexOf(focused);

  useLayoutEffect(() => {
    const all = stops();
    // A row loses the focus when a newer answer moves or removes it.
    const heir = all.includes(focused) ? focused : all[Math.min(place, all.length - 1)];
    if (document.activeElement === document.body) heir?.focus({ preventScroll: true });
    const entry = heir ?? all.find((stop) => stop.ariaCurrent === "true") ?? all[0];
    for (const stop of all) stop.tabIndex = stop === entry ? 0 : -1;
  });

  const onKeyDown = (event: KeyboardEvent): void => {
    const [all, step] = [stops(), STEPS[event.key]];
    if (step === undefined || event.altKey || event.metaKey) return;
    event.preventDefault();
    const next = all[Math.max(0, Math.min(all.length - 1, all.indexOf(event.target as HTMLElement) + step))];
    for (const stop of all) stop.tabIndex = stop === next ? 0 : -1;
    next?.focus();
  };
  return { ref, onKeyDown };
}
