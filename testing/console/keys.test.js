// The console of a cluster that demands HTTPS and API keys.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, before, test } from "node:test";
import { launchBrowser, startDemo } from "./demo.js";

const secrets = mkdtempSync(`${tmpdir()}/epochal-secrets-`);
const host = `${secrets}/hosts/127.0.0.1`;
let demo, browser;

before(async () => {
  execFileSync(process.env.EPOCHAL, ["secrets", "--hosts", "127.0.0.1", "--dir", secrets]);
  const variables = { EPOCHAL_CA: `${secrets}/ca.pem`, EPOCHAL_KEY_FILE: `${secrets}/keys/admin.key` };
  demo = await startDemo(["--secrets", host], variables);
  // The browser is to trust this certificate, and no other.
  const key = new X509Certificate(readFileSync(`${host}/node.pem`)).publicKey.export({ type: "spki", format: "der" });
  const digest = createHash("sha256").update(key).digest("base64");
  browser = await launchBrowser([`--ignore-certificate-errors-spki-list=${digest}`]);
});

after(async () => {
  await browser?.close();
  await demo?.stop();
  rmSync(secrets, { recursive: true });
});

/** A page whose visitor gives this password when the browser asks for one. */
const pageWith = (password) => browser.newPage({ httpCredentials: { username: "visitor", password } });

test("a wrong key opens nothing", async () => {
  const page = await pageWith("sesame");
  assert.equal((await page.goto(demo.url)).status(), 401);
});

test("a key for reading shows the cluster and searches it, but cannot write", async () => {
  const page = await pageWith(readFileSync(`${secrets}/keys/read.key`, "utf8").trim());
  await page.goto(demo.url);
  await page.locator("#health.good", { hasText: "3 nodes, all serving" }).waitFor();
  await page.fill("#words", "oak tab");
  await page.locator("#hits mark", { hasText: "table" }).first().waitFor();
  const write = async () => (await fetch("/listings/_doc/x", { method: "PUT", body: "{}" })).status;
  assert.equal(await page.evaluate(write), 403);
});
