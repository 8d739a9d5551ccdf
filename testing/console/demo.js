// Starts what the tests look at, and what they look with.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const { CHROMIUM, EPOCHAL, PORT = "23900" } = process.env;

export const launchBrowser = (args = []) => chromium.launch({ executablePath: CHROMIUM, args });

/** Runs `epochal demo` until it has loaded its catalogue, and gives the console's address and the nodes' pids. */
export async function startDemo(flags = [], variables = {}) {
  const options = { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...variables } };
  const demo = spawn(EPOCHAL, ["demo", "--port", PORT, ...flags], options);
  const invitation = await new Promise((resolve, reject) => {
    let text = "";
    demo.stdout.on("data", (more) => (text += more).includes("Ctrl-C") && resolve(text));
    demo.on("exit", () => reject(new Error(`the demo ended: ${text}`)));
  });
  const { nodes } = JSON.parse(readFileSync(invitation.match(/\S+cluster\.json$/m)[0]));
  const [url] = invitation.match(/https?:\S+\/_epochal\/console/);
  return {
    url,
    origin: new URL(url).origin,
    pids: Object.fromEntries(nodes.map(({ name, pid }) => [name, pid])),
    stop: async () => demo.kill() && (await once(demo, "exit")),
  };
}
