import { test, type TestContext } from "node:test";

export interface KnownBug {
  /** The id that the bug's file in `journal/bugs/` starts with. */
  bug: string;
  /** A substring of the failure's message. */
  message: string;
}

/** Resolves only if `body` fails with `message`. Rethrows any other failure. */
export async function requireFailure({ bug, message }: KnownBug, body: () => unknown): Promise<void> {
  try {
    await body();
  } catch (error) {
    if (String(error).includes(message)) return;
    throw error;
  }
  throw new Error(`The test of ${bug} passed. Make it a plain test, and remove its line in docs/known-issues.md.`);
}

/** Registers a test that asserts the right behavior of a known bug. It passes only while `body` fails with `message`. */
export function testExpectedFailure(name: string, knownBug: KnownBug, body: (context: TestContext) => unknown): void {
  void test(`${name} (expected failure: ${knownBug.bug})`, (context) => requireFailure(knownBug, () => body(context)));
}
