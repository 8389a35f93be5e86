// Presses a button of the dashboard's parked tasks in Chromium, waits for a line of input, confirms, and prints the outcome.

import { once } from "node:events";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../../dashboard/", import.meta.url))("playwright-core");
const [executablePath, url, token, button] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath });
try {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${url}#view=tasks`);
  await page.getByLabel("Token").fill(token);
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: new RegExp(button) }).click();
  console.log("asked");
  await once(process.stdin, "data");
  await page.locator("dialog button.primary").click();
  await page.locator("dialog .tag.ok, dialog .tag.error").waitFor();
  console.log(await page.locator("dialog output").innerText());
} finally {
  await browser.close();
}
