import { Decompress } from "fzstd";
import { convertResponse } from "../errors.js";
import { parseJson } from "../json.js";

export type HttpMethod = "GET" | "POST" | "PUT" | "PATCH" | "DELETE";

export const IS_NODE = typeof globalThis.process?.getBuiltinModule === "function";

interface HttpRequest {
  method: HttpMethod;
  headers: Record<string, string>;
  body?: string;
  signal: AbortSignal;
}

export interface HttpResponse {
  status: number;
  contentType: string;
  /** Returns undefined at the end of the body. */
  readChunk(): Promise<string | undefined>;
  discardBody(): unknown;
}

/** Returns a successful response of `mediaType`, and throws a `CallswitchError` for any other response. */
export async function fetchResponse(url: string, mediaType: string, request: HttpRequest): Promise<HttpResponse> {
  const response = await (IS_NODE ? sendNodeRequest : sendBrowserRequest)(url, request);
  const { status, contentType } = response;
  if (status === 200 && contentType.startsWith(mediaType)) return response;
  const problem = contentType.startsWith("application/problem+json") ? await readJson(response) : undefined;
  await response.discardBody();
  throw convertResponse(url, status, contentType, problem);
}

export async function readJson<T>(response: HttpResponse): Promise<T> {
  let json = "";
  for (let chunk = await response.readChunk(); chunk !== undefined; chunk = await response.readChunk()) json += chunk;
  return parseJson(json) as T;
}

/** Avoids `fetch`, some versions of which crash the process if a paused stream closes (nodejs/undici#5360). */
function sendNodeRequest(url: string, { body, signal, ...options }: HttpRequest): Promise<HttpResponse> {
  const http = process.getBuiltinModule(url.startsWith("https:") ? "node:https" : "node:http");
  return new Promise((resolve, reject) => {
    signal.throwIfAborted();
    const request = http.request(url, options, (response) => {
      const isCompressed = response.headers["content-encoding"] === "zstd";
      const chunks = isCompressed ? decompressText(response) : response.setEncoding("utf8")[Symbol.asyncIterator]();
      resolve({
        status: response.statusCode!,
        contentType: response.headers["content-type"] ?? "",
        readChunk: async () => (await chunks.next()).value as string | undefined,
        discardBody: () => response.destroy(),
      });
    });
    // The `signal` option would destroy the socket with an error. If the whole response has arrived but is unread, that
    // socket is on its way back to the pool and has no error listener, so the error would end the process.
    const destroyRequest = () => request.destroy();
    signal.addEventListener("abort", destroyRequest);
    request.on("close", () => signal.removeEventListener("abort", destroyRequest));
    request.on("error", reject).end(body);
  });
}

async function* decompressText(compressedChunks: AsyncIterable<Uint8Array>): AsyncGenerator<string> {
  const textDecoder = new (process.getBuiltinModule("node:string_decoder").StringDecoder)();
  const texts: string[] = [];
  const decompressor = new Decompress((bytes) => texts.push(textDecoder.write(bytes)));
  for await (const chunk of compressedChunks) {
    decompressor.push(chunk);
    yield* texts.splice(0);
  }
}

async function sendBrowserRequest(url: string, request: HttpRequest): Promise<HttpResponse> {
  const response = await fetch(url, { ...request, redirect: "manual" });
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  return {
    status: response.status,
    contentType: response.headers.get("content-type") ?? "",
    readChunk: async () => (await reader?.read())?.value,
    discardBody: () => reader?.cancel(),
  };
}
