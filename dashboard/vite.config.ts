import { defineConfig } from "vitest/config";

export default defineConfig({
  // A proxy may serve the page under a path prefix.
  base: "./",
  build: {
    // The build is part of the node's package.
    outDir: "../crates/node/dashboard",
    emptyOutDir: true,
    // The libraries in the bundle ask that their notices go with it.
    license: { fileName: "licenses.md" },
    // Fixed names keep the committed build's history readable.
    rolldownOptions: { output: { entryFileNames: "assets/app.js", assetFileNames: "assets/app[extname]" } },
  },
  server: { proxy: { "/v1": process.env.LOOM_URL ?? "http://127.0.0.1:7700" } },
  test: { globalSetup: "test/programs.ts", testTimeout: 120_000, hookTimeout: 120_000 },
});
