import { execFileSync, type ExecFileSyncOptions } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { ROOT_DIRECTORY } from "@callswitch/testing";

export function readRepositoryFile(path: string): string {
  return readFileSync(join(ROOT_DIRECTORY, path), "utf8");
}

export function readCodeBlock(path: string, language: string, index = 0): string {
  return [...readRepositoryFile(path).matchAll(new RegExp("```" + language + "\n(.*?)```", "gs"))][index]![1]!;
}

/** Returns the standard output, or throws if the exit status is not 0. */
export function runCommand(
  [executable, ...commandArguments]: [string, ...string[]],
  options: ExecFileSyncOptions = {},
): string {
  return execFileSync(executable, commandArguments, {
    cwd: ROOT_DIRECTORY,
    stdio: "pipe",
    timeout: 300_000,
    ...options,
    encoding: "utf8",
  }).trim();
}
