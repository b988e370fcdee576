import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import { createServer as createHttpsServer } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { CallEvent } from "@callswitch/sdk";
import { listenOnFreePort, ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
import { Webhook } from "standardwebhooks";
import { startFixture, type TestProcess } from "../../examples/support/test-fixture.js";

const SECRET = `whsec_${randomBytes(32).toString("base64")}`;
const JAVA_OPTIONS = { CALLSWITCH_JAVA_OPTS: "-Xmx256m -XX:TieredStopAtLevel=1" };
const { cluster, client, startProcess } = await startFixture();

const portFinder = createServer();
const postgresPort = new URL(await listenOnFreePort(portFinder)).port;
portFinder.close();
await startProcess(["examples/billing/with-postgres", "sleep", "infinity"], {
  PGPORT: postgresPort,
}).waitForOutput(/DATABASE_URL/);
const POSTGRES = { url: `jdbc:postgresql://127.0.0.1:${postgresPort}/postgres?user=billing` };

type Responder = (event: CallEvent, response: ServerResponse) => unknown;

/** One destination: its receiver, which records every request with a valid signature, and its senders. */
class Destination {
  readonly requests: { id: string; event: CallEvent; status: number; timeMs: number }[] = [];
  readonly paths = new Set<string>();
  readonly senders: TestProcess[] = [];
  readonly configPath: string;
  respond: Responder = () => undefined;

  private constructor(readonly name: string) {
    this.configPath = join(cluster.directory, `${name}.yaml`);
  }

  static async create(context: TestContext, name: string, options: object, database = {}): Promise<Destination> {
    const destination = new Destination(name);
    const server = createServer((request, response) => void destination.handleRequest(request, response));
    const url = `${await listenOnFreePort(server)}/events`;
    const { filter, ...otherOptions } = options as { filter?: object };
    const settings = {
      url,
      secret: SECRET,
      retry_delay: "20ms",
      filter: { queues: [name], ...filter },
      ...otherOptions,
    };
    writeFileSync(destination.configPath, JSON.stringify({ database, destinations: { [name]: settings } }));
    context.after(async () => {
      server.closeAllConnections();
      server.close();
      await Promise.all(destination.senders.map((sender) => sender.stop("SIGKILL")));
    });
    return destination;
  }

  get acceptedEvents(): CallEvent[] {
    return this.requests.filter(({ status }) => status === 200).map(({ event }) => event);
  }

  async startSender(): Promise<TestProcess> {
    const sender = startProcess(["./callswitch", "webhooks", "run", "--config", this.configPath], JAVA_OPTIONS);
    this.senders.push(sender);
    await sender.waitForOutput(/Took partition/);
    return sender;
  }

  async runCommand(...args: string[]): Promise<string> {
    const env = { ...process.env, CALLSWITCH_URL: cluster.gatewayUrls[0], CALLSWITCH_TOKEN: cluster.token };
    const options = { env, cwd: ROOT_DIRECTORY };
    return (await promisify(execFile)("./callswitch", ["webhooks", ...args, "--config", this.configPath], options))
      .stdout;
  }

  async listCalls(): Promise<{ call_id: string; state: string; error: string }[]> {
    return (JSON.parse(await this.runCommand("list", "--json")) as { calls: [] }).calls;
  }

  async createCall(): Promise<string> {
    const { call_id, leg_id } = await client.createCall({
      type: "incoming",
      to: "800",
      trunk: "manual",
      queue: this.name,
    });
    await client.sendCommand(call_id, { type: "answer", leg_id });
    return call_id;
  }

  /** Returns the ids of a new call and of the call that joins it with `callId`, which then ends. */
  async joinAndEnd(callId: string): Promise<[string, string]> {
    const otherId = await this.createCall();
    const { call_id } = await client.sendCommand(otherId, { type: "bridge", other_call_id: callId });
    await client.sendCommand(call_id, { type: "hangup" });
    return [otherId, call_id];
  }

  async runCalls(count: number): Promise<void> {
    await Promise.all(Array.from({ length: count }, async () => this.joinAndEnd(await this.createCall())));
  }

  async waitForEnds(count: number): Promise<void> {
    await waitUntil(`${count} ended calls`, () => {
      const endedIds = this.acceptedEvents.filter(({ type }) => type === "call.ended").map(({ call_id }) => call_id);
      return new Set(endedIds).size >= count;
    });
  }

  /** Checks that each call has no gap and follows its sources, and returns the number of repeated events. */
  assertOrder(): number {
    const sequences = new Map<string, number>();
    let repeatCount = 0;
    for (const event of this.acceptedEvents) {
      const lastSequence = sequences.get(event.call_id) ?? 0;
      if (event.sequence === lastSequence) repeatCount++;
      else assert.equal(event.sequence, lastSequence + 1, `the sequence of ${event.call_id}`);
      if (event.type === "call.joined")
        for (const source of event.data.sources) assert.equal(sequences.get(source.call_id), source.last_sequence);
      sequences.set(event.call_id, event.sequence);
    }
    const ids = this.requests.map(({ id, event }) => `${id} ${event.offset}`);
    assert.equal(new Set(ids).size, new Set(this.requests.map(({ id }) => id)).size, "one event for each id");
    assert.equal(
      new Set(ids).size,
      new Set(this.requests.map(({ event }) => event.offset)).size,
      "one id for each event",
    );
    return repeatCount;
  }

  private async handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    this.paths.add(request.url!);
    const body = await text(request).catch(() => undefined);
    if (body === undefined) return;
    const event = new Webhook(SECRET).verify(body, request.headers as Record<string, string>) as CallEvent;
    const responded = this.respond(event, response);
    this.requests.push({
      id: request.headers["webhook-id"] as string,
      event,
      status: response.statusCode,
      timeMs: Date.now(),
    });
    await responded;
    response.end();
  }
}

for (const [name, database] of Object.entries({ sqlite: {}, postgres: POSTGRES })) {
  test(`with ${name}, a crash repeats only the requests in flight, and a stop repeats none`, async (context) => {
    const destination = await Destination.create(context, `crash-${name}`, { partitions: 4, concurrency: 8 }, database);
    destination.respond = () => sleep(20);
    const first = await destination.startSender();
    await destination.runCalls(150);
    await waitUntil("some requests", () => destination.requests.length > 200);
    await first.kill();
    const [second] = await Promise.all([destination.startSender(), destination.startSender()]);
    await destination.waitForEnds(150);
    const repeatCount = destination.assertOrder();
    assert.ok(repeatCount <= 8, `${repeatCount} repeats`);

    const calls = destination.runCalls(100);
    await destination.waitForEnds(151);
    await Promise.all([second.stop(), calls]);
    await destination.waitForEnds(250);
    assert.equal(destination.assertOrder(), repeatCount);
  });

  test(`with ${name}, a failing call is set aside with its successors until a redrive`, async (context) => {
    const destination = await Destination.create(context, `aside-${name}`, { max_attempts: 2 }, database);
    const senders = await Promise.all([destination.startSender(), destination.startSender()]);
    const failingIds = new Set<string>();
    destination.respond = (event, response) => {
      if (event.type === "leg.answered" && failingIds.size < 10) failingIds.add(event.call_id);
      if (event.type === "leg.answered" && failingIds.has(event.call_id)) response.statusCode = 422;
    };
    const callIds = await Promise.all(Array.from({ length: 10 }, () => destination.createCall()));
    await waitUntil("ten failures", () => failingIds.size === 10);
    for (const callId of callIds) await destination.joinAndEnd(callId);
    let healthyCount = 0;
    await waitUntil("ten failed calls", async () => {
      await destination.runCalls(4);
      await destination.waitForEnds((healthyCount += 4));
      const calls = await destination.listCalls();
      return calls.filter(({ state, error }) => state === "failed" && error === "HTTP 422").length === 10;
    });
    assert.equal(destination.assertOrder(), 0);

    await Promise.all(senders.map((sender) => sender.kill()));
    destination.respond = () => undefined;
    await assert.rejects(destination.runCommand("redrive", "c0-0"), /no failed event: \[c0-0]/);
    await destination.runCommand("redrive", callIds[0]!);
    await destination.startSender();
    await destination.waitForEnds(healthyCount + 1);
    assert.equal((await destination.listCalls()).length, 9);
    await destination.runCommand("redrive", "--all");
    await destination.waitForEnds(healthyCount + 10);
    assert.equal(destination.assertOrder(), 0);
  });
}

test("a successor waits even if the filter omits its join, and --skip releases it", async (context) => {
  const filter = { types: ["leg.answered", "call.ended"] };
  const destination = await Destination.create(context, "skip", { filter });
  await destination.startSender();
  let failingId: string | undefined;
  destination.respond = (event, response) => {
    if (event.call_id === (failingId ??= event.call_id)) response.writeHead(307, { location: "/elsewhere" });
  };
  const callId = await destination.createCall();
  await waitUntil("a failure", () => failingId);
  const [, successorId] = await destination.joinAndEnd(callId);
  await waitUntil("two events behind the failed one", async () =>
    /3 events are set/.test(await destination.runCommand("list")),
  );
  assert.ok(!destination.requests.some(({ event }) => event.call_id === successorId));

  await destination.runCommand("redrive", "--skip", callId);
  await destination.waitForEnds(1);
  assert.deepEqual(new Set(destination.requests.map(({ event }) => event.type)), new Set(filter.types));
  assert.deepEqual(destination.paths, new Set(["/events"]));
});

test("a restart with another filter and partition count loses and repeats no event", async (context) => {
  const destination = await Destination.create(context, "change", {
    partitions: 2,
    filter: { queues: ["change", "other"] },
  });
  const sender = await destination.startSender();
  await destination.runCalls(5);
  await sender.stop();
  await destination.runCalls(5);
  const config = readFileSync(destination.configPath, "utf8");
  writeFileSync(destination.configPath, config.replace('"partitions":2', '"partitions":3').replace(',"other"', ""));
  await (await destination.startSender()).waitForOutput(/Took partition 2/);
  await destination.runCalls(5);
  await destination.waitForEnds(15);
  assert.equal(destination.assertOrder(), 0);
});

test("an outage of the receiver needs no redrive, and Retry-After is honored", async (context) => {
  const destination = await Destination.create(context, "outage", { max_attempts: 2, partitions: 2, concurrency: 4 });
  const sender = await destination.startSender();
  destination.respond = (_, response) => (response.statusCode = 502);
  await destination.runCalls(1);
  await waitUntil("more attempts than max_attempts", () => destination.requests.length > 8);
  await destination.runCalls(39);
  await sender.waitForOutput(/Pausing outage: HTTP 502/);
  destination.respond = () => undefined;
  await destination.waitForEnds(40);

  destination.respond = (_, response) => {
    destination.respond = () => undefined;
    response.writeHead(429, { "retry-after": "2" });
  };
  await destination.runCalls(1);
  await destination.waitForEnds(41);
  const refused = destination.requests.find(({ status }) => status === 429)!;
  assert.ok(destination.requests.findLast(({ id }) => id === refused.id)!.timeMs - refused.timeMs >= 1990);
  assert.equal(destination.assertOrder(), 0);
});

test("an HTTPS receiver needs a trusted certificate, and a response that never ends times out", async (context) => {
  const [certificatePath, keyPath] = ["receiver.pem", "receiver.key"].map((name) => join(cluster.directory, name));
  const subject = ["-subj", "/CN=receiver", "-addext", "subjectAltName=IP:127.0.0.1"];
  const files = ["-out", certificatePath!, "-keyout", keyPath!];
  await promisify(execFile)("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-noenc", ...subject, ...files]);
  let requestCount = 0;
  const server = createHttpsServer(
    { cert: readFileSync(certificatePath!), key: readFileSync(keyPath!) },
    (_, response) => {
      requestCount++;
      const timer = setInterval(() => response.write("."), 50);
      response.on("close", () => clearInterval(timer));
    },
  );
  context.after(() => server.close());
  const port = new URL(await listenOnFreePort(server)).port;
  const cases = [
    ["untrusted", { url: `https://127.0.0.1:${port}/` }, /certification path/],
    ["misnamed", { url: `https://localhost:${port}/`, ca_certificate: certificatePath }, /localhost/],
    [
      "endless",
      { url: `https://127.0.0.1:${port}/`, ca_certificate: certificatePath, timeout: "2s" },
      /within 2000 ms/,
    ],
  ] as const;
  for (const [name, options, expectedError] of cases) {
    assert.equal(requestCount, 0);
    const destination = await Destination.create(context, name, options);
    const sender = await destination.startSender();
    await destination.createCall();
    assert.match((await waitUntil("a failure", async () => (await destination.listCalls())[0])).error, expectedError);
    await sender.kill();
  }
});

test("an instance with another database, or an unprotected URL, does not start", async (context) => {
  await (await Destination.create(context, "twice", {})).startSender();
  const other = await Destination.create(context, "twice", {}, { file: "other.db" });
  await assert.rejects(other.runCommand("run"), /belongs to another database/);

  const plain = await Destination.create(context, "plain", { url: "http://crm.invalid/events" });
  await assert.rejects(plain.runCommand("run"), /destinations\.plain\.url: needs https/);
  const weak = await Destination.create(context, "weak", { secret: "${SECRET}" });
  await assert.rejects(weak.runCommand("run"), /destinations\.weak\.secret: must be whsec_/);
});
