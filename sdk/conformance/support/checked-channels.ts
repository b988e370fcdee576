import assert from "node:assert/strict";
import { once } from "node:events";
import { waitUntil } from "@callswitch/testing";
import { EventSource } from "eventsource";
import { decompress } from "fzstd";
import WebSocket from "ws";
import type { CheckedHttp, RequestInput } from "./checked-http.js";
import { type ApiDocument, type Schema, SchemaValidator } from "./schema-validator.js";

type Direction = "send" | "receive";

interface MessageList {
  channel: { $ref: string; address: string };
  messages: { $ref: string; payload: Schema }[];
}

export interface AsyncApiDocument extends ApiDocument {
  operations: Record<string, MessageList & { action: Direction; reply?: MessageList }>;
}

type Message = Record<string, unknown>;

/** A text message is one JSON value, and a binary message is a Zstandard frame of server-sent events. */
export function parseWebSocketMessages<T = Message>(data: Buffer, isBinary: boolean): T[] {
  const texts = isBinary
    ? Buffer.from(decompress(data))
        .toString()
        .match(/(?<=^data: )[^\n]*/gm)!
    : [data.toString()];
  return texts.map((text) => JSON.parse(text) as T);
}

/** The messages of one connection. */
export class Recording {
  readonly clientMessages: object[] = [];
  readonly serverMessages: Message[] = [];

  constructor(
    readonly address: string,
    readonly connection: WebSocket | EventSource,
  ) {}

  sendMessage(message: object): void {
    assert.ok(this.connection instanceof WebSocket);
    this.clientMessages.push(message);
    this.connection.send(JSON.stringify(message));
  }

  /** Returns the first message from the server that has the properties of `expected`. */
  async waitForMessage<T = Message>(expected: Message): Promise<T> {
    const isMatch = (message: Message) => Object.entries(expected).every(([key, value]) => message[key] === value);
    return (await waitUntil(`${JSON.stringify(expected)} arrives`, () => this.serverMessages.find(isMatch))) as T;
  }
}

/** Records streams and WebSockets, and validates their messages against an AsyncAPI document. */
export class CheckedChannels {
  readonly #validator: SchemaValidator;
  readonly #recordings: Recording[] = [];

  constructor(
    private readonly document: AsyncApiDocument,
    private readonly http: CheckedHttp,
  ) {
    this.#validator = new SchemaValidator(document);
  }

  async openWebSocket(operationId: string, input: RequestInput = {}): Promise<Recording> {
    const { url, headers } = this.http.buildRequest(operationId, input);
    const socket = new WebSocket(url, { headers: Object.fromEntries(headers) });
    const recording = this.#addRecording(operationId, socket);
    socket.on("message", (data: Buffer, isBinary) =>
      recording.serverMessages.push(...parseWebSocketMessages(data, isBinary)),
    );
    await once(socket, "open");
    this.http.recordResponse(operationId, 101);
    return recording;
  }

  async openEventSource(operationId: string, input: RequestInput): Promise<Recording> {
    const { url, headers } = this.http.buildRequest(operationId, input);
    const source = new EventSource(url, {
      fetch: (target, request) =>
        fetch(target, { ...request, headers: { ...request.headers, ...Object.fromEntries(headers) } }),
    });
    const recording = this.#addRecording(operationId, source);
    for (const name of ["message", "ready", "heartbeat", "superseded", "closing"]) {
      source.addEventListener(name, ({ data }) => {
        const message = JSON.parse(data as string) as Message;
        assert.equal(name, "data" in message ? "message" : message.type);
        recording.serverMessages.push(message);
      });
    }
    source.onerror = () => source.close();
    await recording.waitForMessage({ type: "ready" });
    this.http.recordResponse(operationId, 200);
    return recording;
  }

  closeConnections(): void {
    this.#recordings.forEach(({ connection }) => connection.close());
  }

  /** Asserts that each recorded message matches exactly one definition, and returns the definitions that none matched. */
  validateRecordings(): string[] {
    const definitions = Object.values(this.document.operations).flatMap((operation) => [
      ...this.#listDefinitions(operation, operation.action),
      ...(operation.reply ? this.#listDefinitions(operation.reply, "send") : []),
    ]);
    const unusedDefinitions = new Set(definitions);
    for (const { address, serverMessages, clientMessages } of this.#recordings) {
      for (const [direction, messages] of Object.entries({ send: serverMessages, receive: clientMessages })) {
        const candidates = definitions.filter((item) => item.address === address && item.direction === direction);
        for (const message of messages) {
          const matches = candidates.filter(({ payload }) => this.#validator.isValid(payload, message));
          assert.equal(matches.length, 1, `${matches.length} messages of ${address} match ${JSON.stringify(message)}`);
          unusedDefinitions.delete(matches[0]!);
        }
      }
    }
    return [...unusedDefinitions].map(({ reference }) => reference);
  }

  #listDefinitions({ channel, messages }: MessageList, direction: Direction) {
    const { address } = this.#validator.resolveReference(channel);
    return messages.map((message) => {
      return {
        address,
        direction,
        reference: message.$ref,
        payload: this.#validator.resolveReference(message).payload,
      };
    });
  }

  #addRecording(operationId: string, connection: WebSocket | EventSource): Recording {
    const recording = new Recording(this.http.getOperation(operationId).path, connection);
    this.#recordings.push(recording);
    return recording;
  }
}
