import assert from "node:assert/strict";
import { test } from "node:test";
import { requireFailure } from "@callswitch/testing";

test("an expected failure accepts only its own message", async () => {
  const knownBug = { bug: "example", message: "wrong offset" };
  await requireFailure(knownBug, () => assert.fail("a wrong offset"));
  await assert.rejects(
    requireFailure(knownBug, () => assert.fail("the set-up failed")),
    /the set-up failed/,
  );
  await assert.rejects(
    requireFailure(knownBug, () => undefined),
    /The test of example passed/,
  );
});
