import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { openStream, type Transport } from "../../src/client/event-stream.js";
import { type HttpReply, sendRequest } from "../../src/client/http.js";
import type { CallEvent, CallReply, Command, Control, Reply } from "../../src/client/model.js";
import { waitUntil } from "../../src/wait.js";
import type { Cluster } from "./cluster.js";

export function assertProblem(reply: Reply, status: number, code: string, outcome = "rejected"): void {
  assert.deepEqual(
    [reply.status, reply.body.code, reply.body.outcome],
    [status, code, outcome],
    JSON.stringify(reply.body),
  );
}

/** An application that uses one node. It retries only 503 and 504, as the contract tells it to. */
export class Application {
  constructor(
    readonly cluster: Cluster,
    private readonly nodeId = "gateway-1",
    private readonly ownToken?: string,
  ) {}

  get url(): string {
    return this.cluster.getNode(this.nodeId).url;
  }

  get token(): string {
    return this.ownToken ?? this.cluster.file.token;
  }

  useNode(nodeId: string): Application {
    return new Application(this.cluster, nodeId, this.ownToken);
  }

  async createApplication(scopes: string[], name: string = randomUUID()): Promise<Application> {
    const reply = await this.sendRequest<{ token: string }>("POST", "/v1/tokens", { application: name, scopes });
    const application = new Application(this.cluster, this.nodeId, reply.body.token);
    await application.requireSuccess("GET", "/v1/cluster");
    return application;
  }

  sendRequest<Body = CallReply>(method: string, path: string, body?: unknown, headers = {}): Promise<HttpReply<Body>> {
    return waitUntil(`a reply to ${method} ${path}`, async () => {
      const reply = await sendRequest<Body>(method, this.url + path, { token: this.token, body, headers });
      return reply.status !== 503 && reply.status !== 504 && reply;
    });
  }

  async requireSuccess<Body = CallReply>(method: string, path: string, body?: unknown): Promise<Body> {
    const reply = await this.sendRequest<Body>(method, path, body);
    assert.equal(reply.status, 200, `${method} ${path}: ${JSON.stringify(reply.body)}`);
    return reply.body;
  }

  createCall(fields: object = {}): Promise<CallReply> {
    return this.requireSuccess("POST", "/v1/calls", {
      request_id: randomUUID(),
      type: "originate",
      to: "100",
      trunk: "manual",
      ...fields,
    });
  }

  async createAnsweredCall(fields: object = {}): Promise<CallReply> {
    const call = await this.createCall(fields);
    await this.sendSignal(call, 1, "answer");
    return call;
  }

  sendCommand(callId: string, command: Command): Promise<HttpReply> {
    return this.sendRequest("POST", `/v1/calls/${callId}/commands`, { request_id: randomUUID(), ...command });
  }

  runCommand(callId: string, command: Command): Promise<CallReply> {
    return this.requireSuccess("POST", `/v1/calls/${callId}/commands`, { request_id: randomUUID(), ...command });
  }

  sendSignal(leg: CallReply, sequence: number, type: string, fields: object = {}): Promise<CallReply> {
    return this.requireSuccess("POST", `/v1/calls/${leg.call_id}/signals`, {
      leg_id: leg.leg_id,
      signal_sequence: sequence,
      type,
      ...fields,
    });
  }

  readCall(callId: string): Promise<CallReply> {
    return this.requireSuccess("GET", `/v1/calls/${callId}`);
  }

  /** Returns the call's journal once it has an event with the given type or sequence. */
  waitForJournal(callId: string, typeOrSequence: string | number): Promise<CallEvent[]> {
    return waitUntil(
      `event ${typeOrSequence} of ${callId}`,
      async () => {
        const { events } = await this.requireSuccess<{ events: CallEvent[] }>("GET", `/v1/calls/${callId}/events`);
        return events.some((event) => event.type === typeOrSequence || event.sequence === typeOrSequence) && events;
      },
      30_000,
    );
  }

  async waitForResultEvent(reply: CallReply): Promise<CallEvent> {
    return (await this.waitForJournal(reply.call_id, reply.sequence))[reply.sequence - 1]!;
  }

  /** Runs a call in every shard, and returns an offset that follows all the events that were saved before. */
  async waitForAllShards(): Promise<number> {
    const { shard_count: shardCount } = await this.requireSuccess<{ shard_count: number }>("GET", "/v1/cluster");
    const offsetsByShard = new Map<string, number>();
    while (offsetsByShard.size !== shardCount) {
      const { call_id: callId } = await this.createCall();
      const { offset } = await this.waitForResultEvent(await this.runCommand(callId, { type: "hangup" }));
      offsetsByShard.set(callId.split("-")[0]!, offset);
    }
    return Math.max(...offsetsByShard.values());
  }

  /** Opens a stream, waits for its first message and collects the others. */
  async openStream(transport: Transport, path: string, headers = {}) {
    const events: CallEvent[] = [];
    const eventIds: (string | undefined)[] = [];
    const controls: (Control & { id?: string })[] = [];
    const stream = await openStream(
      transport,
      this.url + path,
      { token: this.token, headers },
      {
        onEvent(json, id) {
          events.push(JSON.parse(json) as CallEvent);
          eventIds.push(id);
        },
        onControl: (control, id) => controls.push({ ...control, id }),
      },
    );
    const ready = await waitUntil(`the first message of ${path}`, () => controls[0]);
    return {
      ...stream,
      ready,
      events,
      eventIds,
      waitForControl: (type: string) =>
        waitUntil(`${type} on ${path}`, () => controls.find((control) => control.type === type), 30_000),
      /** Returns the events up to `offset`, once the stream has passed it. */
      async readThrough(offset: number): Promise<CallEvent[]> {
        const getPosition = () =>
          Math.max(events.at(-1)?.offset ?? 0, ...controls.map((control) => control.scanned_offset ?? 0));
        await waitUntil(`offset ${offset} on ${path}`, () => getPosition() >= offset, 30_000);
        return events.filter((event) => event.offset <= offset);
      },
    };
  }
}
