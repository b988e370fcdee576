import assert from "node:assert/strict";
import { once } from "node:events";
import { after, test, type TestContext } from "node:test";
import { startCluster, waitUntil } from "@callswitch/testing";
import { WebSocket } from "ws";
import {
  type CallEvent,
  CallswitchClient,
  type Command,
  type NewToken,
  type Snapshot,
  type TokenDefinition,
} from "../src/index.js";

const NUMBERS = ["+15550177001", "+15550177002"] as const;
const CONTENT = ["secret-key", "secret-value", "secret-data", "secret-prompt", "secret-speech", "9A8B7C"] as const;
const HEADER = "secret-header";

const cluster = await startCluster({ switchCount: 1, gatewayCount: 1 });
const url = cluster.gatewayUrls[0]!;
const admin = new CallswitchClient({ urls: [url], token: cluster.token });
after(() => admin.close().then(() => cluster.stop()));

async function createReader(context: TestContext, fields: Partial<TokenDefinition>) {
  const body = { application: "wallboard", scopes: ["events", "commands"], ...fields };
  const { token } = await admin.sendRequest<NewToken>("POST", "/v1/tokens", body);
  const client = new CallswitchClient({ urls: [url], token });
  context.after(() => client.close());
  return { client, headers: { authorization: `Bearer ${token}` } };
}

/** Creates a live call that has every one of `NUMBERS` and `CONTENT`. Its last event is `speech.transcribed`. */
async function createSensitiveCall(queue: string) {
  const { call_id, leg_id } = await admin.createCall({
    type: "incoming",
    trunk: "manual",
    from: NUMBERS[0],
    to: NUMBERS[1],
    queue,
    headers: { "X-Account": HEADER },
    attributes: { [CONTENT[0]]: CONTENT[1] },
    user_data: CONTENT[2],
  });
  await admin.sendCommand(call_id, { type: "answer", leg_id });
  await admin.sendCommand(call_id, { type: "play", text: CONTENT[3] });
  await admin.sendCommand(call_id, { type: "send_dtmf", leg_id, digits: CONTENT[5] });
  await admin.sendSignal(call_id, { type: "speech", leg_id, signal_sequence: 1, text: CONTENT[4] });
  return { call_id, leg_id };
}

function findSecrets(value: unknown): string[] {
  const text = JSON.stringify(value);
  return [...NUMBERS, ...CONTENT, HEADER].filter((secret) => text.includes(secret));
}

async function openSocket(context: TestContext, path: string, headers: Record<string, string> = {}) {
  const socket = new WebSocket(url.replace("http", "ws") + path, { headers });
  const connection = { messages: [] as string[], closeCode: 0 };
  socket.on("message", (message: Buffer) => connection.messages.push(message.toString()));
  socket.on("close", (code) => (connection.closeCode = code));
  context.after(() => socket.terminate());
  await once(socket, "open");
  return connection;
}

const CASES: [redact: TokenDefinition["redact"], expectedSecrets: readonly string[]][] = [
  [[], [...NUMBERS, ...CONTENT, HEADER]],
  [["numbers"], CONTENT],
  [["content"], NUMBERS],
  [["numbers", "content"], []],
];

test("streams with one filter and different redactions each get their own fields, live and replayed", async (context) => {
  const filter = { queues: ["streams"] };
  const { offset } = await admin.getSnapshot();
  const readers = await Promise.all(CASES.map(([redact]) => createReader(context, { redact })));
  async function openStreams(reader: (typeof readers)[number], name: string): Promise<unknown[][]> {
    const streams: unknown[][] = [];
    const collect = () => {
      const events: CallEvent[] = [];
      streams.push(events);
      return (event: CallEvent) => void events.push(event);
    };
    await reader.client.createSubscription(name, { filter, start: "earliest" });
    await Promise.all(
      [
        reader.client.consumeEvents(collect(), { filter, afterOffset: offset }),
        reader.client.consumeEvents(collect(), { afterOffset: offset, compression: "zstd" }),
        reader.client.consumeSubscription(name, collect()),
      ].map((consumer) => consumer.waitUntilReady()),
    );
    const query = `after_offset=${offset}`;
    const ticket = await reader.client.createTicket(filter);
    streams.push((await openSocket(context, `${ticket.path}&${query}`)).messages);
    streams.push((await openSocket(context, `/v1/events?${query}`, reader.headers)).messages);
    streams.push((await openSocket(context, `/v1/events?format=cloudevents&${query}`, reader.headers)).messages);
    return streams;
  }

  const live = await Promise.all(readers.map((reader, index) => openStreams(reader, `live-${index}`)));
  await createSensitiveCall("streams");
  const replayed = await Promise.all(readers.map((reader, index) => openStreams(reader, `replayed-${index}`)));

  for (const [index, [, expectedSecrets]] of CASES.entries()) {
    for (const stream of [...live[index]!, ...replayed[index]!]) {
      await waitUntil("the last event arrives", () => JSON.stringify(stream).includes("speech.transcribed"));
      assert.deepEqual(findSecrets(stream), expectedSecrets);
    }
  }
});

test("concurrent reads and searches show each token only its own fields", async (context) => {
  const { call_id } = await createSensitiveCall("reads");
  const readers = await Promise.all(CASES.map(([redact]) => createReader(context, { redact })));
  await waitUntil("the feed has the last event", async () => (await admin.getJournal(call_id)).length === 5);

  await Promise.all(
    CASES.map(async ([redact = [], expectedSecrets], index) => {
      const { client } = readers[index]!;
      const results = await Promise.all([
        client.getJournal(call_id),
        client.getCall(call_id),
        client.getSnapshot({ queues: ["reads"] }),
        client.sendRequest("GET", "/v1/calls?queue=reads"),
        fetch(url + (await client.createTicket({ queues: ["reads"] }, { resource: "snapshot" })).path).then(
          (response) => response.text(),
        ),
      ]);
      assert.deepEqual(findSecrets(results), expectedSecrets);
      for (const result of results) assert.equal(findSecrets(result).includes(NUMBERS[0]), !redact.includes("numbers"));

      const countMatches = async (text: string) =>
        (await client.sendRequest<Snapshot>("GET", `/v1/snapshot?queues=reads&search=${text}`)).call_count;
      assert.equal(await countMatches("5550177001"), redact.includes("numbers") ? 0 : 1);
      assert.equal(await countMatches(CONTENT[1]), redact.includes("content") ? 0 : 1);
      assert.equal(await countMatches(call_id), 1);
      const search = client.sendRequest("GET", "/v1/calls?number=5550177001");
      await (redact.includes("numbers") ? assert.rejects(search, { code: "forbidden" }) : search);
    }),
  );
});

test("the results and errors of commands quote no redacted field", async (context) => {
  const { call_id, leg_id } = await createSensitiveCall("commands");
  const { client } = await createReader(context, { redact: ["numbers", "content"] });
  const commands: Command[] = [
    { type: "answer", leg_id },
    { type: "unhold", leg_id },
    { type: "stop_playback", playback_id: "p" },
    { type: "stop_gather", leg_id },
    { type: "dequeue", queue: "other" },
    { type: "leave_conference", leg_id },
    { type: "bridge", other_call_id: call_id },
    { type: "dial", to: "2041", trunk: "manual" },
    { type: "blind_transfer", leg_id, queue: "other" },
    { type: "hangup" },
  ];
  for (const command of commands) {
    assert.deepEqual(findSecrets(await client.sendCommand(call_id, command).catch(String)), []);
  }
});

test("a token that redacts reads no default fallback of its tenant", async (context) => {
  const fallback = { after_ms: 60_000, commands: [{ type: "play", text: CONTENT[3] }] };
  await admin.sendRequest("PUT", "/v1/tenants/acme", { fallback });
  for (const [redact] of CASES) {
    const { client } = await createReader(context, { tenant: "acme", redact });
    for (const path of ["/v1/tenants", "/v1/tenants/acme"]) {
      assert.equal(JSON.stringify(await client.sendRequest("GET", path)).includes(CONTENT[3]), redact!.length === 0);
    }
  }
});

test("an expired token's streams, command sockets and tickets end", async (context) => {
  const expires_at = new Date(Date.now() + 4000).toISOString();
  const { client, headers } = await createReader(context, { expires_at });
  const ticket = await client.createTicket({ queues: ["none"] });
  const [commands, ...streams] = await Promise.all([
    openSocket(context, "/v1/commands", headers),
    openSocket(context, "/v1/events?queues=none", headers),
    openSocket(context, ticket.path),
  ]);
  assert.equal(Date.parse(ticket.expires_at), Date.parse(expires_at));

  await assert.rejects(client.consumeEvents(() => {}).done, { code: "unauthorized" });
  await waitUntil("the sockets close", () => [commands, ...streams].every(({ closeCode }) => closeCode));
  assert.equal(commands.closeCode, 1008);
  for (const { messages } of streams) assert.match(messages.at(-1)!, /"closing".*"unauthorized"/);
  await assert.rejects(client.getSnapshot(), { code: "unauthorized", message: /token expired at/ });
  assert.equal((await fetch(url + ticket.path)).status, 401);
});

test("an invalid restriction is refused with its name", async (context) => {
  const cases: [object, RegExp][] = [
    [{ redact: ["digits"] }, /redact must be an array with one or more of \[numbers, content\]/],
    [{ redact: "numbers" }, /redact must be an array/],
    [{ redact: ["numbers"], scopes: ["admin"] }, /redact excludes the scope admin/],
    [{ expires_at: "2020-01-01T00:00:00Z" }, /expires_at must be after/],
    [{ expires_at: "tomorrow" }, /expires_at must be an RFC 3339 time/],
    [{ expires_at: 1_900_000_000 }, /expires_at must be an RFC 3339 time/],
  ];
  for (const [fields, message] of cases) {
    await assert.rejects(createReader(context, fields), { code: "invalid_request", message });
  }
});
