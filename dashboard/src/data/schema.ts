// The application's schema (`GET /v1/schema`), as far as a form needs it.

import { parseExactly } from "./api";
import { kindOf } from "./names";

export interface JsonSchema {
  $ref?: string;
  type?: string | string[];
  description?: string;
  properties?: Record<string, JsonSchema>;
  required?: string[];
}

export interface EventSchema {
  description?: string;
  read_only: boolean;
  args: JsonSchema;
}

export interface Schema {
  root: string;
  contexts: Record<string, { events: Record<string, EventSchema>; children?: Record<string, string> }>;
  $defs?: Record<string, JsonSchema>;
}

export interface Field {
  name: string;
  /** Anything but a string is typed as JSON. */
  type: string;
  required: boolean;
  description?: string;
}

function contextAt(schema: Schema, path: string): Schema["contexts"][string] | undefined {
  return schema.contexts[path === "/" ? schema.root : kindOf(path)];
}

export function eventsAt(schema: Schema, path: string): Record<string, EventSchema> {
  return contextAt(schema, path)?.events ?? {};
}

/** The kind of the children in a field, if it holds children. */
export function kindIn(schema: Schema, path: string, field: string): string | undefined {
  return contextAt(schema, path)?.children?.[field];
}

export function fieldsOf(schema: Schema, event: EventSchema): Field[] {
  const resolve = (part: JsonSchema) => ({ ...schema.$defs?.[part.$ref?.split("/").pop() ?? ""], ...part });
  const { properties = {}, required = [] } = resolve(event.args);
  const fields = Object.entries(properties).map(([name, property]) => {
    const { type, description } = resolve(property);
    const types = [type ?? []].flat().filter((one) => one !== "null");
    return { name, type: types.length === 1 ? types[0]! : "JSON", required: required.includes(name), description };
  });
  // `required` has the order that the author wrote.
  const place = (field: Field) => (field.required ? required.indexOf(field.name) : required.length);
  return fields.sort((a, b) => place(a) - place(b));
}

/** Turns what was typed into arguments, or throws what is wrong with it. */
export function readArgs(fields: Field[], typed: (name: string) => string): Record<string, unknown> {
  const read = ({ name, type }: Field) => {
    try {
      return type === "string" ? typed(name) : parseExactly(typed(name));
    } catch {
      throw new Error(`${name} must be ${type === "JSON" ? "JSON" : `a JSON ${type}`}.`);
    }
  };
  const given = fields.filter((field) => field.required || typed(field.name) !== "");
  return Object.fromEntries(given.map((field) => [field.name, read(field)]));
}
