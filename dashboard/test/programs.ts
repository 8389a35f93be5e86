// Builds the programs that the tests run, unless LOOM_BINS says where they are.

import { execFileSync } from "node:child_process";

export function setup() {
  const programs = ["emberfall", "test-app", "unruly"].map((name) => `--bin=${name}`);
  if (!process.env.LOOM_BINS)
    execFileSync("cargo", ["build", "--workspace", ...programs], { cwd: "..", stdio: "inherit" });
}
