import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, test, type TestContext } from "node:test";
import { promisify } from "node:util";
import { type CallEvent, CallswitchClient, type NewToken } from "@callswitch/sdk";
import { repeatUntilStopped, reservePorts, ROOT_DIRECTORY, startCluster, waitUntil } from "@callswitch/testing";
import { startFixture, type TestProcess } from "../../examples/support/test-fixture.js";

const runFile = promisify(execFile);
const JAVA_OPTIONS = { CALLSWITCH_JAVA_OPTS: "-Xmx256m -XX:TieredStopAtLevel=1" };
const NUMBER = "+16175550123";
const { cluster, client: admin, startProcess } = await startFixture();
const token = await createToken("*");
const client = new CallswitchClient({ urls: cluster.gatewayUrls, token });
after(() => client.close());
const { basePort } = await reservePorts();
const ENDPOINT = `http://127.0.0.1:${basePort + 1}`;
const seaweed = startProcess(["tools/archive/run-seaweedfs", join(cluster.directory, "seaweedfs"), `${basePort}`]);

const events: CallEvent[] = [];
const reference = client.consumeEvents((event) => void events.push(event), { afterOffset: 0 });
after(() => reference.stop());

async function createToken(tenant: string): Promise<string> {
  const body = { application: "archive", tenant, scopes: ["commands", "events", "trunk"] };
  return (await admin.sendRequest<NewToken>("POST", "/v1/tokens", body)).token;
}

/** One archive, and the commands on it. */
class Archive {
  readonly configPath: string;

  constructor(
    readonly name: string,
    settings: object,
  ) {
    this.configPath = join(cluster.directory, `${name}.yaml`);
    writeFileSync(this.configPath, JSON.stringify({ name, partitions: 2, flush_interval: "200ms", ...settings }));
  }

  async startWriter(environment = {}): Promise<TestProcess> {
    const command: [string, ...string[]] = ["./callswitch", "archive", "run", "--config", this.configPath];
    const writer = startProcess(command, { ...JAVA_OPTIONS, CALLSWITCH_TOKEN: token, ...environment });
    await writer.waitForOutput(/Took partition/);
    return writer;
  }

  async runCommand(...args: string[]): Promise<string> {
    const options = { env: { ...process.env, ...JAVA_OPTIONS }, cwd: ROOT_DIRECTORY };
    return (await runFile("./callswitch", ["archive", ...args, "--config", this.configPath], options)).stdout;
  }

  async getSubscription(target = client): Promise<{ name: string; lag_events: number }> {
    const { subscriptions } = await target.sendRequest<{ subscriptions: { name: string; lag_events: number }[] }>(
      "GET",
      "/v1/subscriptions",
    );
    return subscriptions.find(({ name }) => name.startsWith(`${this.name}.`))!;
  }

  /** Waits until the writers have acknowledged every event up to that of `callId`'s end. */
  async waitForEnd(callId: string, target = client): Promise<void> {
    await waitUntil("the call's end", async () => (await target.getJournal(callId)).at(-1)?.type === "call.ended");
    await waitUntil("no lag", async () => (await this.getSubscription(target)).lag_events === 0);
  }
}

/** Returns the id of an ended call that joined two others. */
async function runCall(from = "+14155550100", target = client): Promise<string> {
  const [first, second] = await Promise.all(
    [from, "+12125550111"].map(async (number) => {
      const call = await target.createCall({ type: "incoming", from: number, to: "800", trunk: "manual" });
      await target.sendCommand(call.call_id, { type: "answer", leg_id: call.leg_id });
      return call.call_id;
    }),
  );
  const { call_id } = await target.sendCommand(first!, { type: "bridge", other_call_id: second! });
  await target.sendCommand(call_id, { type: "hangup" });
  return call_id;
}

function parseLines(text: string): CallEvent[] {
  return text
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line) as CallEvent)
    .sort((first, second) => first.offset - second.offset);
}

async function decompressFiles(command: string, paths: string[]): Promise<CallEvent[]> {
  const { stdout } = await runFile("bash", ["-o", "pipefail", "-c", command, "-", ...paths], { maxBuffer: 1 << 28 });
  return parseLines(stdout);
}

async function readBucket(): Promise<CallEvent[]> {
  const listing = await (await fetch(`${ENDPOINT}/calls?list-type=2&prefix=main/events/`)).text();
  const urls = [...listing.matchAll(/<Key>(.*?)<\/Key>/g)].map(([, key]) => `${ENDPOINT}/calls/${key}`);
  return decompressFiles('curl --silent --fail "$@" | zstdcat', urls);
}

const directory = join(cluster.directory, "archive");
const backupDirectory = join(cluster.directory, "backup");
const readDirectory = () => decompressFiles('zstdcat "$1"/events/*/*/*/*', [directory]);
const directoryArchive = new Archive("directory", { directory });

test("a token of one tenant is refused, and leaves no subscription", async () => {
  const archive = new Archive("partial", { directory: join(cluster.directory, "partial") });
  const env = {
    ...process.env,
    ...JAVA_OPTIONS,
    CALLSWITCH_URL: cluster.gatewayUrls[0],
    CALLSWITCH_TOKEN: cluster.token,
  };

  const run = runFile("./callswitch", ["archive", "run", "--config", archive.configPath], { env, cwd: ROOT_DIRECTORY });

  await assert.rejects(run, { code: 2, stderr: /needs a token for all tenants/ });
  assert.equal(await archive.getSubscription(admin), undefined);
});

test("a directory follows a change of partitions and a seek", async () => {
  const archive = directoryArchive;
  const writer = await archive.startWriter();
  const { name } = await archive.getSubscription();
  await admin.sendRequest("PUT", "/v1/tenants/acme", {});
  const acme = new CallswitchClient({ urls: cluster.gatewayUrls, token: await createToken("acme") });
  const [acmeCallId] = await Promise.all([runCall(undefined, acme), runCall(), runCall()]);
  await acme.close();
  await client.updateSubscription(name, { partitions: 3 });
  await writer.waitForOutput(/Took partition 2/);
  await archive.waitForEnd(await runCall());

  writer.sendSignal("SIGSTOP");
  const skippedId = await runCall();
  await waitUntil("the call's end", () => events.at(-1)?.type === "call.ended" && events.at(-1)?.call_id === skippedId);
  await client.seekSubscription(name, { start: "latest" });
  writer.sendSignal("SIGCONT");
  await waitUntil("the skipped events", async () => (await readDirectory()).length >= events.length);
  assert.deepEqual(await readDirectory(), events);

  const acmeEvents = await decompressFiles('zstdcat "$1"/events/tenant=acme/*/*/*', [directory]);
  assert.equal(acmeEvents.at(-1)?.call_id, acmeCallId);
  assert.deepEqual(
    acmeEvents,
    events.filter(({ tenant }) => tenant === "acme"),
  );

  // The backup's cursors are behind its events, and the archive then gets ahead of the backup.
  writer.sendSignal("SIGSTOP");
  await Promise.all([runCall(), runCall(), runCall()]);
  await runFile("./callswitch", ["backup", backupDirectory, "--cluster", cluster.directory], { cwd: ROOT_DIRECTORY });
  writer.sendSignal("SIGCONT");
  await archive.waitForEnd(await runCall());
  await writer.stop();
  assert.deepEqual(await readDirectory(), events);
});

/** Continues from the directory and the backup of the first test. */
async function checkRestore(context: TestContext): Promise<void> {
  const archive = directoryArchive;
  const earlierEvents = await readDirectory();
  assert.match(await archive.runCommand("verify"), new RegExp(`^Checked ${earlierEvents.length} events`));
  const restored = await startCluster({ switchCount: 1, gatewayCount: 1, backupDirectory });
  const restoredClient = new CallswitchClient({ urls: restored.gatewayUrls, token });
  context.after(async () => {
    await restoredClient.close();
    await restored.stop();
  });
  const successor = await archive.startWriter({
    CALLSWITCH_URL: restored.gatewayUrls[0],
  });
  const newId = await runCall(NUMBER, restoredClient);
  await archive.waitForEnd(newId, restoredClient);
  await successor.stop();
  const archived = await readDirectory();
  assert.deepEqual(archived.slice(0, earlierEvents.length), earlierEvents);
  assert.equal(new Set(archived.map(({ call_id, sequence }) => `${call_id} ${sequence}`)).size, archived.length);
  assert.equal(archived.at(-1)?.call_id, newId);
  await assert.rejects(archive.runCommand("verify"), { code: 1, stdout: /restored with a loss of events/ });
}

async function checkS3(): Promise<void> {
  const signature = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "archive:test-secret"];
  await waitUntil("the bucket", () => runFile("curl", ["-fXPUT", ...signature, `${ENDPOINT}/calls`]).catch(() => null));
  const archive = new Archive("s3", {
    s3: { endpoint: ENDPOINT, bucket: "calls", prefix: "main", access_key_id: "archive", secret: "test-secret" },
  });
  const callId = await runCall(NUMBER);
  const stopCalls = repeatUntilStopped(runCall, 20);
  const [killed, paused] = await Promise.all([archive.startWriter(), archive.startWriter()]);
  paused.sendSignal("SIGSTOP");
  await archive.waitForEnd(await stopCalls().then(() => runCall()));

  seaweed.sendSignal("SIGSTOP");
  const lastIds = await Promise.all(Array.from({ length: 20 }, () => runCall()));
  paused.sendSignal("SIGCONT");
  await killed.kill();
  assert.ok((await archive.getSubscription()).lag_events > 0);
  seaweed.sendSignal("SIGCONT");
  await archive.waitForEnd(lastIds[0]!);
  await paused.stop();
  assert.deepEqual(await readBucket(), events);

  const [report, calls, journal] = await Promise.all([
    archive.runCommand("verify"),
    archive.runCommand("find", "--number", "617-555-0123", "--json"),
    archive.runCommand("journal", callId, "--json"),
  ]);
  assert.match(report, new RegExp(`^Checked ${events.length} events`));
  const numberEvents = events.filter((event) => JSON.stringify(event).includes(NUMBER));
  assert.deepEqual(
    new Set(parseLines(calls).map(({ call_id }) => call_id)),
    new Set(numberEvents.map(({ call_id }) => call_id)),
  );
  const joined = numberEvents.find((event) => event.type === "call.joined")!;
  const lineageIds = [callId, ...joined.data.sources.map(({ call_id }) => call_id)];
  assert.deepEqual(
    parseLines(journal),
    events.filter(({ call_id }) => lineageIds.includes(call_id)),
  );

  assert.match(await archive.runCommand("erase", "--number", NUMBER), /the content of 2 calls/);
  const [erased, erasedReport] = await Promise.all([readBucket(), archive.runCommand("verify")]);
  assert.equal(erasedReport, report);
  assert.ok(!JSON.stringify(erased).includes(NUMBER));
  await seaweed.kill();
}

describe("with the cluster's events and backup", { concurrency: true }, () => {
  test("a restore that lost events is reported, and repeats no event", checkRestore);
  test("S3 gets each event once through a kill, a pause and an outage, and finds and erases calls", checkS3);
});
