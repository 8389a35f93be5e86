// Real Chromium, found on PATH or named by CHROMIUM. Screenshots go to the folder that SCREENSHOTS names, if any.

import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";

export const LAPTOP = { width: 1280, height: 800 };
export const PHONE = { width: 390, height: 720 };
export const patiently = { timeout: 60_000 };

/** Opens a page for one test, which fails if the page ever throws. */
export async function openPage(url: string): Promise<Page> {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath });
  const page = await browser.newPage({ ignoreHTTPSErrors: true, viewport: LAPTOP });
  const errors: Error[] = [];
  page.on("pageerror", (error) => errors.push(error));
  page.setDefaultTimeout(patiently.timeout);
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail") console.log(await page.locator("body").innerText());
    await browser.close();
    expect(errors).toEqual([]);
  });
  await page.goto(url);
  return page;
}

export const panel = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
export const health = (page: Page, text: string | RegExp) => page.locator(".health", { hasText: text }).waitFor();
export const figures = (page: Page) => page.locator(".figures dd").allInnerTexts();
export const nodeRow = (page: Page, name: string) => page.locator("button.node", { hasText: name });

export async function openView(page: Page, name: string) {
  await page.getByRole("navigation", { name: "Views" }).getByRole("link", { name }).click();
}

export async function search(page: Page, text: string) {
  await page.getByLabel("Find a context").fill(text);
  await page.keyboard.press("Enter");
}

/** Checks on a phone and on a laptop that the page is not too wide, and that no heading is covered or cut off. */
export async function checkLayout(page: Page, name: string) {
  for (const size of [PHONE, LAPTOP]) {
    await page.setViewportSize(size);
    await expect.poll(() => page.evaluate(faultsOfLayout), { ...patiently, message: name }).toEqual([]);
    const folder = process.env.SCREENSHOTS;
    if (!folder) continue;
    await page.waitForTimeout(300);
    await page.screenshot({ path: join(folder, `${name}-${size.width}.png`), fullPage: true });
  }
}

function faultsOfLayout() {
  const faults = document.documentElement.scrollWidth > innerWidth ? ["the page scrolls sideways"] : [];
  for (const part of document.querySelectorAll("header > *, .advice, .demo > *, .figures > *, .caveat, .scrolls")) {
    if (part.scrollWidth > part.clientWidth + 1) faults.push(`too narrow for: ${part.textContent.slice(0, 80)}`);
    const [one, next] = [part.getBoundingClientRect(), part.nextElementSibling?.getBoundingClientRect()];
    const overlaps = next && next.left < one.right - 1 && next.top < one.bottom - 1 && next.right > one.left;
    if (overlaps && part.parentElement!.matches("header")) faults.push(`covered: ${part.textContent}`);
  }
  return faults;
}
