import { expect, test } from "vitest";
import { nameOfSubject } from "../src/index.js";

test.each([
  ["ada", "ada"],
  ["sub.way", "sub.way"],
  ["auth0|5f7c", "sub.Zi3QpZZa-i_EUjkZ92LB_Dn2mo78rO5Uzn1OzsDt_hc"],
  ["ada@example.com", "sub.tfyF5VdV-eDQMKEKtEKbaylEhV-aDWAHf-gyvsvEHXI"],
  ["Zoë", "sub.xqEmmFgvwRBOokEHotcmgUX_Bu-FlwdynQH9BgiX8Gc"],
  ["sub.Zi3QpZZa-i_EUjkZ92LB_Dn2mo78rO5Uzn1OzsDt_hc", "sub.656SVMdmQ-uifD0iokIKVDhVX3n0l0gL2GVqhlpAnXE"],
])("the subject %s has the name that nodes give it", async (subject, name) => {
  expect(await nameOfSubject(subject)).toBe(name);
});
