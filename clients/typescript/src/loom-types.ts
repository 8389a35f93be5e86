#!/usr/bin/env node
// The `loom-types` command: fetches a running application's schema, and prints or writes its types.

import { readFile, writeFile } from "node:fs/promises";
import { parseArgs } from "node:util";
import { type ApplicationSchema, generateTypes, identifier } from "./generate.js";

const USAGE = `Usage: loom-types SOURCE [--name Game] [--out FILE]

SOURCE is a node, such as http://127.0.0.1:7700, or a file made by \`loom schema --json\`.
For a secure node, set LOOM_TOKEN, and NODE_EXTRA_CA_CERTS to the cluster's ca.pem.`;

async function load(source: string): Promise<ApplicationSchema> {
  if (!/^https?:/.test(source)) return JSON.parse(await readFile(source, "utf8"));
  const token = process.env.LOOM_TOKEN;
  const response = await fetch(new URL("/v1/schema", source), {
    headers: token ? { authorization: `Bearer ${token}` } : {},
  });
  if (!response.ok) throw new Error(`the node answered ${response.status}: ${await response.text()}`);
  return response.json();
}

try {
  const options = { name: { type: "string", default: "Game" }, out: { type: "string" } } as const;
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  if (positionals.length !== 1) throw new Error("name one source");
  const types = generateTypes(await load(positionals[0]!), identifier(values.name));
  if (values.out) await writeFile(values.out, types);
  else process.stdout.write(types);
} catch (error) {
  const { message, cause } = error as Error;
  console.error(`error: ${message}${cause ? ` (${cause})` : ""}\n\n${USAGE}`);
  process.exitCode = 1;
}
