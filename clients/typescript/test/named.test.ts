import { expect, test } from "vitest";
import { Rejected } from "../src/errors.js";
import { Whereabouts } from "../src/named.js";

test("a name is looked up again if a guard refuses at its remembered path", async () => {
  const whereabouts = new Whereabouts();
  const callAt = (present: string) =>
    whereabouts.call(
      "hero:red",
      () => Promise.resolve(present),
      (path) => (path === present ? Promise.resolve({ path }) : Promise.reject(new Rejected("forbidden", "", "0"))),
    );
  await callAt("/town:a/hero:red");
  expect(await callAt("/town:b/hero:red")).toEqual({ path: "/town:b/hero:red" });
});
