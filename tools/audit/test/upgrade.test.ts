import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import type { CallEvent } from "../src/client/model.js";
import { waitUntil } from "../src/wait.js";
import { Cluster, findBasePort, runCli } from "./support/cluster.js";
import { Application } from "./support/application.js";
import {
  BACKUP_NAME,
  EXPECTED_NAME,
  getArchivePath,
  type Manifest,
  MANIFEST_NAME,
  readJsonFile,
  runWithFixture,
} from "./upgrade/fixture.js";
import { getStreamPath, observeCluster, readEvents } from "./upgrade/observation.js";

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

for (const version of ["0.1.0", "0.2.0", "0.3.0"]) {
  test(`a cluster that crashed under release ${version} opens with all the state that ${version} reads from it`, () =>
    runWithFixture(getArchivePath(version), async (fixture) => {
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
}

for (const version of ["0.2.0", "0.3.0"]) {
  test(`a backup of release ${version} restores its events, cursors, tokens and settings`, (context) =>
    checkRestore(context, version));
}

async function checkRestore(context: TestContext, version: string): Promise<void> {
  const source = new Cluster();
  context.after(() => source.remove());
  execFileSync("tar", ["-xzf", getArchivePath(version), "-C", source.directory]);
  const manifest = readJsonFile(source, MANIFEST_NAME) as Manifest;
  const expected = readJsonFile(source, EXPECTED_NAME) as {
    gateways: { publishedEvents: CallEvent[] }[];
    subscriptions: { name: string; application: string; unacknowledgedOffsets: number[] }[];
    tokens: { tokens: { token_id: string }[] };
  };
  const cluster = new Cluster();
  context.after(() => cluster.remove());
  const backupPath = join(source.directory, BACKUP_NAME);
  await runCli("restore", backupPath, "--data-dir", cluster.directory, "--base-port", String(await findBasePort()));
  await cluster.start();
  const api = new Application(cluster);
  const endOffset = await waitUntil("all shards", () => api.waitForAllShards().catch(() => undefined));

  const { publishedEvents } = expected.gateways[0]!;
  const events = (await readEvents(api, "/v1/events?start=earliest", endOffset)).slice(0, publishedEvents.length);
  const offsetShift = events[0]!.offset - publishedEvents[0]!.offset;
  const unshiftedEvents = events.map((event) => ({ ...event, offset: event.offset - offsetShift }));
  assert.deepEqual(listDifferences(unshiftedEvents, publishedEvents, "events").slice(0, 40), []);
  for (const { name, application, unacknowledgedOffsets } of expected.subscriptions) {
    const consumer = new Application(cluster, "gateway-1", manifest.tokensByApplication[application]);
    const offsets = (await readEvents(consumer, getStreamPath(name), endOffset)).map(
      ({ offset }) => offset - offsetShift,
    );
    assert.deepEqual(
      offsets.filter((offset) => offset <= manifest.publishedOffset),
      unacknowledgedOffsets,
      name,
    );
  }
  const { tokens } = await api.requireSuccess<typeof expected.tokens>("GET", "/v1/tokens");
  const tokenIds = new Set(tokens.map((token) => token.token_id));
  assert.deepEqual(
    expected.tokens.tokens.filter((token) => !tokenIds.has(token.token_id)),
    [],
  );
  const revoked = new Application(cluster, "gateway-1", manifest.revokedToken);
  assert.equal((await revoked.sendRequest("GET", "/v1/cluster")).status, 401);
  assert.match(await runCli("config", "event_retention", "--cluster", cluster.directory), /\b(2d|48h)\b/);
}
