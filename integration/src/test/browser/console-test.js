// Drives the console in Chromium for ConsoleTest, which sets up the cluster.
// Usage: node console-test.js SCENARIO URL SCREENSHOT_DIRECTORY [PID...], with the password in
// PGPASSWORD. The browser is $CHROMIUM, or else the chromium on PATH.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

const TIMEOUT_MILLIS = 120_000;
const [scenario = "", url = "", screenshotDirectory = "", ...nodePids] = process.argv.slice(2);

const browser = await chromium.launch({
  executablePath:
    process.env.CHROMIUM ?? execFileSync("sh", ["-c", "command -v chromium"]).toString().trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking"],
});
const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(TIMEOUT_MILLIS);

/** @type {string[]} */
const faults = [];
page.on("pageerror", (error) => faults.push(`script error: ${error.message}`));
page.on("request", (request) => {
  if (!request.url().startsWith(url)) {
    faults.push(`outside resource: ${request.url()}`);
  }
});

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function waitForText(selector, text) {
  return page.locator(selector, { hasText: text }).first().waitFor();
}

/** @param {string} password */
async function signIn(password) {
  await page.fill("#password", password);
  await page.click("#login button");
}

/** @param {string} name */
function saveScreenshot(name) {
  return page.screenshot({ path: `${screenshotDirectory}/${name}.png` });
}

/** Returns the share of the ring's pixels that have the color of a node that covers for another. */
function measureCoveringShare() {
  return page.evaluate(() => {
    const ring = /** @type {HTMLCanvasElement} */ (document.querySelector("#ring"));
    const pixels = ring.getContext("2d")?.getImageData(0, 0, ring.width, ring.height).data ?? [];
    let count = 0;
    for (let offset = 0; offset < pixels.length; offset += 4) {
      count += pixels[offset] === 0xf2 && pixels[offset + 1] === 0xb5 ? 1 : 0;
    }
    return count / (ring.width * ring.height);
  });
}

async function checkRealCluster() {
  await signIn("wrong password");
  await waitForText("#login-error", "Wrong role or password");
  assert.equal(await page.isVisible("#dashboard"), false);
  await signIn(process.env.PGPASSWORD ?? "");

  await waitForText("#summary", "Healthy");
  await waitForText("#commit-rate", /^[1-9]/);
  await waitForText("#commit-p99", /\d m?s/);
  await waitForText("#queries .text", "<img src=x onerror=alert(1)>");
  await waitForText("#queries .plan", "<b>name</b>");
  assert.equal(await page.locator("#queries img, #queries b").count(), 0);
  assert.equal(await measureCoveringShare(), 0);
  await saveScreenshot("8-nodes");
  await page.click("#queries .cancel");
  await page.locator("#no-queries").waitFor();

  process.kill(Number(nodePids[3]), "SIGKILL");
  await waitForText("#problems", "Down: node 3");
  await waitForText("#problems", "Scanning more than their own share: nodes 0–2, 4–7");
  await waitForText("#summary", "Degraded");
  assert.ok((await measureCoveringShare()) > 0.01);
  await saveScreenshot("8-nodes-one-down");

  process.kill(Number(nodePids[4]), "SIGKILL");
  await waitForText("#summary", "Unavailable: fragment 3");
  await saveScreenshot("8-nodes-two-down");

  process.kill(Number(nodePids[0]), "SIGKILL");
  await waitForText("#summary", "This node does not answer");
  await waitForText("#source", /\d+ s ago/);
}

async function checkLargeCluster() {
  await signIn(process.env.PGPASSWORD ?? "");
  await waitForText("#problems", "Down: nodes 250, 640");
  await waitForText("#summary", "Unknown: fragments 899–900");
  assert.doesNotMatch(await page.innerText("#problems"), /Refusing/);
  await waitForText("#recoveries", "Fragment 640 on node 642: rebuilding, 60 GB of 160 GB");
  await waitForText("#queries .skew", /memory 2\d\.\d×/);
  assert.ok((await measureCoveringShare()) > 0);
  await saveScreenshot("1000-nodes");

  const box = await page.locator("#ring").boundingBox();
  assert.ok(box);
  await page.mouse.move(box.x + 0.85 * box.width, box.y + 0.5 * box.height);
  await waitForText("#node-detail", /Node\s(249|250|251):/);
  await page.selectOption("#measure", "cpu");
  await saveScreenshot("1000-nodes-cpu");

  const token = await page.evaluate(() => sessionStorage.getItem("token") ?? "");
  await page.click("#sign-out");
  await page.locator("#login").waitFor();
  await page.evaluate((value) => sessionStorage.setItem("token", value), token);
  await waitForText("#login-error", "The login has ended");
}

try {
  await page.goto(url);
  await (scenario === "real" ? checkRealCluster() : checkLargeCluster());
  assert.deepEqual(faults, []);
  console.log("passed");
} catch (error) {
  console.log(faults, await page.innerText("body"));
  throw error;
} finally {
  await browser.close();
}
