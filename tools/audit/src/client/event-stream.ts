import { StringDecoder } from "node:string_decoder";
import { createParser } from "eventsource-parser";
import { decompress, Decompress } from "fzstd";
import WebSocket from "ws";
import { createHeaders, openRequest, readReply, type RequestOptions } from "./http.js";
import type { Control, Reply } from "./model.js";

export type Transport = "sse" | "websocket";

export interface StreamListener {
  /** `id` is the id of a server-sent event. */
  onEvent(json: string, id?: string): void;
  onControl(control: Control, id?: string): void;
}

export interface EventStream {
  closed: Promise<void>;
  close(): void;
  /** Present on a WebSocket. */
  sendMessage?(message: object): void;
}

export class StreamRefusedError extends Error {
  constructor(readonly reply: Reply) {
    super(`stream refused: ${reply.status} ${reply.body.code}`);
  }
}

const EVENT_PREFIX = '{"offset":';

export function parseOffset(eventJson: string): number {
  return parseInt(eventJson.slice(EVENT_PREFIX.length));
}

/** Opens one connection, with no reconnect. */
export function openStream(transport: Transport, url: string, options: RequestOptions, listener: StreamListener) {
  return (transport === "sse" ? openServerSentEvents : openWebSocket)(url, options, listener);
}

function createChunkParser(listener: StreamListener): (chunk: Uint8Array) => void {
  const decoder = new StringDecoder();
  const parser = createParser({
    onEvent({ event, data, id }) {
      if (event === undefined) listener.onEvent(data, id);
      else listener.onControl({ ...(JSON.parse(data) as Control), type: event }, id);
    },
  });
  return (chunk) => parser.feed(decoder.write(chunk));
}

async function openServerSentEvents(
  url: string,
  options: RequestOptions,
  listener: StreamListener,
): Promise<EventStream> {
  const headers = { accept: "text/event-stream", ...options.headers };
  const response = await openRequest("GET", url, { ...options, headers });
  if (response.statusCode !== 200) throw new StreamRefusedError(await readReply(response));
  const parseChunk = createChunkParser(listener);
  if (response.headers["content-encoding"] === "zstd") {
    const decoder = new Decompress(parseChunk);
    response.on("data", (chunk: Buffer) => void decoder.push(chunk));
  } else response.on("data", parseChunk);
  return { closed: new Promise((resolve) => response.on("close", resolve)), close: () => response.destroy() };
}

function openWebSocket(url: string, options: RequestOptions, listener: StreamListener): Promise<EventStream> {
  const { timeoutMs = 30_000 } = options;
  const socket = new WebSocket(url, { headers: createHeaders(options) });
  const idleTimer = setTimeout(() => socket.terminate(), timeoutMs);
  const parseChunk = new URL(url).searchParams.get("compression") === "zstd" && createChunkParser(listener);
  socket.on("message", (data: Buffer) => {
    idleTimer.refresh();
    if (parseChunk) return parseChunk(decompress(data));
    const json = data.toString();
    if (json.startsWith(EVENT_PREFIX)) listener.onEvent(json);
    else listener.onControl(JSON.parse(json) as Control);
  });
  const stream: EventStream = {
    closed: new Promise((resolve) => socket.on("close", resolve)).then(() => clearTimeout(idleTimer)),
    close: () => socket.terminate(),
    sendMessage: (message) => socket.send(JSON.stringify(message)),
  };
  return new Promise((resolve, reject) => {
    socket.on("open", () => resolve(stream));
    socket.on("error", reject);
    socket.on("unexpected-response", (_request, response) => {
      void readReply(response)
        .then((reply) => reject(new StreamRefusedError(reply)), reject)
        .finally(() => socket.terminate());
    });
  });
}
