// The build is committed so that building Loom needs no Node.js. It must not fall behind its sources.

import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import { mkdtempSync, readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";

function digests(folder: string) {
  const files = readdirSync(folder, { recursive: true, encoding: "utf8" });
  const digest = (file: string) =>
    createHash("sha256")
      .update(readFileSync(join(folder, file)))
      .digest("hex");
  return Object.fromEntries(
    files.filter((file) => statSync(join(folder, file)).isFile()).map((file) => [file, digest(file)]),
  );
}

test("the committed build is what the sources build to", () => {
  const fresh = mkdtempSync(join(tmpdir(), "loom-dashboard-"));
  onTestFinished(() => rmSync(fresh, { recursive: true }));
  execFileSync("npx", ["vite", "build", "--outDir", fresh], {
    env: { ...process.env, NODE_ENV: "production" },
    stdio: "pipe",
  });
  expect(digests("../crates/node/dashboard"), "run `npm run build` and commit the result").toEqual(digests(fresh));
});
