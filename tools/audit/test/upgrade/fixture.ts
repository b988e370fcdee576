import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { sendRequest } from "../../src/client/http.js";
import { waitUntil } from "../../src/wait.js";
import { Cluster, findBasePort, runCli } from "../support/cluster.js";
import { OffsetClock } from "../support/offset-clock.js";

/** A fixture is opened this long after its last write: past its short timers, and within the lifetime of outcomes. */
export const DOWNTIME_MS = 240_000;
export const MANIFEST_NAME = "manifest.json";
/** A backup of the same cluster, at `Manifest.publishedOffset`. Release 0.1.0 had no backups. */
export const BACKUP_NAME = "backup";
export const EXPECTED_NAME = "expected.json";

export interface RecordedRequest {
  application: string;
  path: string;
  body: object;
}

/** What a fixture's generator did, which `observeCluster` needs to read the result. */
export interface Manifest {
  /** The time of the crash, on the nodes' clocks. */
  stoppedAtMs: number;
  tokensByApplication: Record<string, string>;
  revokedToken: string;
  /** The requests that had a final reply. */
  requests: RecordedRequest[];
  /** The requests that were in flight at the crash. */
  interruptedRequests: RecordedRequest[];
  /** Requests for after the restart, whose results depend on stored state that no read shows. */
  laterRequests: RecordedRequest[];
  /** The calls that no timer, trunk or interrupted request changes. */
  stableCallIds: string[];
  /** For each call with a timer that expires during the downtime, the type of the last event that it causes. */
  timerEventTypes: Record<string, string>;
  floorOffset: number;
  /** The feed's last offset. The shards hold later events, which they could not publish. */
  publishedOffset: number;
}

export interface OpenFixture {
  cluster: Cluster;
  manifest: Manifest;
}

export function getArchivePath(version: string): string {
  return join(import.meta.dirname, `${version}.tar.gz`);
}

export function createClockAt(timeMs: number): OffsetClock {
  return new OffsetClock(Math.round((timeMs - Date.now()) / 1000));
}

export function readJsonFile(cluster: Cluster, name: string): unknown {
  return JSON.parse(readFileSync(join(cluster.directory, name), "utf8"));
}

/** Starts a copy of the archived cluster on free ports, and removes it after `runAction`. */
export async function runWithFixture<Result>(
  archivePath: string,
  runAction: (fixture: OpenFixture) => Promise<Result>,
): Promise<Result> {
  const manifest = JSON.parse(execFileSync("tar", ["-xzOf", archivePath, `./${MANIFEST_NAME}`]).toString()) as Manifest;
  const clock = createClockAt(manifest.stoppedAtMs + DOWNTIME_MS);
  const cluster = new Cluster({ environment: clock.environment });
  try {
    execFileSync("tar", ["-xzf", archivePath, "-C", cluster.directory]);
    await cluster.start(...(await movePorts(cluster)));
    // Release 0.1.0 did not bind a directory to its files, so its copies serve at once.
    if (archivePath !== getArchivePath("0.1.0")) await confirmMove(cluster);
    return await runAction({ cluster, manifest });
  } finally {
    await cluster.remove();
    clock.remove();
  }
}

async function confirmMove(cluster: Cluster): Promise<void> {
  const waitForPath = (path: string) =>
    Promise.all(
      cluster.file.nodes.map((node) =>
        waitUntil(`${path} of ${node.id}`, async () => {
          const reply = await sendRequest("GET", node.url + path, {}).catch(() => undefined);
          return reply?.status === 200;
        }),
      ),
    );
  await waitForPath("/healthz");
  await waitUntil("recover --moved", () =>
    runCli("recover", "--moved", "--cluster", cluster.directory).catch(() => undefined),
  );
  await waitForPath("/readyz");
}

/** Rewrites the ports in the configuration, and returns the options that override the members' stored addresses. */
async function movePorts(cluster: Cluster): Promise<string[]> {
  const clusterFileName = "cluster.backup.json";
  const readNodes = () =>
    (readJsonFile(cluster, clusterFileName) as { nodes: { id: string; url: string; peer_address: string }[] }).nodes;
  const portShift = (await findBasePort()) + 1 - Number(new URL(readNodes()[0]!.url).port);
  const names = readdirSync(cluster.directory, { recursive: true, encoding: "utf8" });
  for (const name of names.filter((name) => name.endsWith(".yaml") || name === clusterFileName)) {
    const path = join(cluster.directory, name);
    const content = readFileSync(path, "utf8");
    writeFileSync(
      path,
      content.replace(/(?<=127\.0\.0\.1:)\d+/g, (port) => String(Number(port) + portShift)),
    );
  }
  return readNodes().map((node) => `--set=peer.dial_addresses.${node.id}=${node.peer_address}`);
}
