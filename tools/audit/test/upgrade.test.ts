import assert from "node:assert/strict";
import { test } from "node:test";
import { Application } from "./support/application.js";
import { EXPECTED_NAME, getArchivePath, readJsonFile, runWithFixture } from "./upgrade/fixture.js";
import { observeCluster } from "./upgrade/observation.js";

/** Lists where `actual` differs from `expected`. A later release may add properties to an object. */
function listDifferences(actual: unknown, expected: unknown, path: string): string[] {
  if (!(actual instanceof Object && expected instanceof Object)) {
    return actual === expected ? [] : [`${path} is ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`];
  }
  // An array's own properties include its length.
  return Object.getOwnPropertyNames(expected).flatMap((key) =>
    listDifferences(Reflect.get(actual, key), Reflect.get(expected, key), `${path}.${key}`),
  );
}

test("a cluster that crashed under release 0.1.0 opens with all the state that 0.1.0 reads from it", () =>
  runWithFixture(getArchivePath("0.1.0"), async (fixture) => {
    const expected = readJsonFile(fixture.cluster, EXPECTED_NAME);
    const observation = await observeCluster(fixture);
    assert.deepEqual(listDifferences(observation, expected, "observation").slice(0, 40), []);

    const { calls } = await new Application(fixture.cluster).requireSuccess<{
      calls: { call_id: string; interaction_id: string }[];
    }>("GET", "/v1/calls?limit=1000");
    assert.deepEqual(
      new Set(calls.filter((call) => call.interaction_id.startsWith("fixture-")).map((call) => call.call_id)),
      new Set(observation.allEvents.map((event) => event.call_id)),
    );
  }));
