import { expect, test } from "vitest";
import { type ApplicationSchema, generateTypes } from "../src/generate.js";

type Definition = NonNullable<ApplicationSchema["$defs"]>[string];

const object = (properties: Record<string, Definition>, ...required: string[]) => ({
  type: "object",
  properties,
  required,
});

test.each<[Definition, string]>([
  [true, "unknown"],
  [{ type: ["integer", "null"] }, "number | null"],
  [{ type: "string", enum: ["a", "b"] }, '"a" | "b"'],
  [{ type: "array", items: { anyOf: [{ $ref: "#/$defs/A-B" }, { type: "null" }] } }, "(A_B | null)[]"],
  [{ type: "array", prefixItems: [{ type: "string" }, { type: "boolean" }] }, "[string, boolean]"],
  [
    { type: "object", patternProperties: { "^\\d+$": { type: "string" } }, additionalProperties: false },
    "{ [key: string]: string; }",
  ],
  [{ type: "object" }, "{ [key: string]: never }"],
  [
    object({ "a-b": { type: "string", description: "*/" }, c: true }, "c"),
    '{ /** *\\/ */ "a-b"?: string; c: unknown; }',
  ],
  [{ ...object({ tag: { const: "x" } }, "tag"), $ref: "#/$defs/X" }, 'X & { tag: "x"; }'],
])("%j is %s", (definition, expected) => {
  const module = generateTypes({ root: "world", contexts: {}, $defs: { T: definition } }, "Game");
  expect(module.replace(/\s+/g, " ")).toContain(`export type T = ${expected}; `);
});
