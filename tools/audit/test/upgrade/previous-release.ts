import { execFile } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";

/** The commit of release 0.3.0. */
const COMMIT = "2fa68d68";
const ROOT_DIRECTORY = join(import.meta.dirname, "../../../..");

/** Builds the previous release from the repository's history, and returns the path of its launcher. */
export async function buildPreviousRelease(): Promise<string> {
  const directory = join(ROOT_DIRECTORY, "target", "releases", COMMIT);
  mkdirSync(directory, { recursive: true });
  const script = 'git archive "$0" | tar -x -C "$1" && "$1/scripts/build"';
  await promisify(execFile)("bash", ["-o", "pipefail", "-c", script, COMMIT, directory], { cwd: ROOT_DIRECTORY });
  return join(directory, "callswitch");
}
