import { execFileSync } from "node:child_process";
import type { Browser } from "playwright-core";

/** Starts the browser that `CHROMIUM` names, or else `chromium` from `PATH`, headless. */
export async function launchChromium(): Promise<Browser> {
  const { chromium } = await import("playwright-core");
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
}
