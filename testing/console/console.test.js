// What a visitor to `epochal demo` sees in the console. The tests share one page, and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, startDemo } from "./demo.js";

const { SCREENSHOT } = process.env;
const [requests, faults] = [[], []];
let demo, browser, page, origin, pids;

before(async () => {
  demo = await startDemo();
  ({ origin, pids } = demo);
  browser = await launchBrowser();
  page = await browser.newPage({ viewport: { width: 1360, height: 860 }, deviceScaleFactor: 1.5, colorScheme: "dark" });
  page.setDefaultTimeout(30_000);
  page.on("request", (request) => requests.push(request.url()));
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("console", (message) => message.text().includes("Content Security Policy") && faults.push(message.text()));
  await page.goto(demo.url);
});

after(async () => {
  await browser?.close();
  await demo?.stop();
});

const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
const figure = async (selector) => Number((await page.locator(selector).first().textContent()).replace(/\D/g, ""));

async function exceeds(selector, least) {
  const deadline = Date.now() + 30_000;
  while ((await figure(selector)) <= least) {
    assert(Date.now() < deadline, `${selector} stays at or below ${least}`);
    await page.waitForTimeout(100);
  }
}

async function whileFrozen(names, look) {
  await shows("#health.good", "3 nodes, all serving");
  names.forEach((name) => process.kill(pids[name], "SIGSTOP"));
  try {
    await look();
  } finally {
    names.forEach((name) => process.kill(pids[name], "SIGCONT"));
  }
  await shows("#health.good", "3 nodes, all serving");
}

test("the watermark moves, and every zone shows its replicas", async () => {
  await shows("#health.good", "3 nodes, all serving");
  await exceeds("#watermark", await figure("#watermark"));
  assert.deepEqual(await page.locator(".zone > h3").allTextContents(), ["zone a", "zone b", "zone c"]);
  const { progress } = await (await fetch(`${origin}/_epochal/status`)).json();
  assert.equal(await page.locator(".replica").count(), 3 * progress.replica_sets.length);
});

test("a document is shown as text, whatever it holds", async () => {
  const title = "<img src=x onerror=alert(1)> zeppelin";
  const put = { method: "PUT", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ title }) };
  assert((await fetch(`${origin}/listings/_doc/x`, put)).ok);
  await page.fill("#words", "zeppelin");
  await shows("#hits h3", title);
  assert.equal(await page.locator("#hits img").count(), 0);
});

test("a search finds unfinished words, and its answer follows the epochs", async () => {
  await page.fill("#words", "oak tab");
  await shows("#hits mark", "table");
  const titles = await page.locator("#hits h3").allTextContents();
  assert(titles.length > 1 && titles.every((title) => /oak.* table/.test(title)), titles.join());
  await exceeds(".epoch", await figure(".epoch"));
});

test("hot terms are shown once they are split", async () => {
  await shows("#terms .term", /\w+: \S+×\d+/);
  await page.locator(".load .piece").first().waitFor({ state: "attached" });
});

test("a frozen node is plain to see, while the others carry on", async () => {
  // The picture wants a chart that is nearly full.
  if (SCREENSHOT) await page.waitForTimeout(20_000);
  await whileFrozen(["c1"], async () => {
    await shows("#health.warn", "c1 not answering");
    await shows(".node.bad[data-name=c1]", "not answering");
    await exceeds("[data-name=c1] .lag", 80);
    assert.equal(await page.locator(".node.bad").count(), 1);
    await exceeds(".epoch", await figure("#watermark"));
    if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT, fullPage: true, animations: "disabled" });
  });
});

test("without a majority, the watermark is shown to stand and searches to be refused", async () => {
  await whileFrozen(["b1", "c1"], async () => {
    await shows("#health.bad", "The watermark has stood");
    await shows("#answer.bad", "no majority");
  });
  await exceeds(".epoch", await figure("#watermark"));
});

test("when its own gateway is frozen, it does not pass old figures off as new", async () => {
  await whileFrozen(["a1"], async () => {
    await shows("#health.bad", "does not answer");
    await page.locator("#cluster.unheard").waitFor();
  });
});

test("it fits a phone", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

test("it asked nobody but its gateway, and raised no error", () => {
  assert.deepEqual(requests.filter((url) => !url.startsWith(origin)), []);
  assert.deepEqual(faults, []);
});
