import { Decompress } from "fzstd";
import { CallswitchError, convertProblem } from "../errors.js";
import type { Problem } from "../generated/schemas.js";

export type HttpMethod = "GET" | "POST" | "PUT" | "DELETE";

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
  if (contentType.startsWith("application/problem+json")) throw convertProblem(await readJson<Problem>(response));

  await response.discardBody();
  // The query is omitted because it may contain a ticket.
  const message = `${url.split("?")[0]} returned status ${status} and content type "${contentType}", not ${mediaType}`;
  const outcome = status >= 300 && status < 500 ? "refused" : "unknown";
  throw new CallswitchError("invalid_response", outcome, message, { status });
}

export async function readJson<T>(response: HttpResponse): Promise<T> {
  let json = "";
  for (let chunk = await response.readChunk(); chunk !== undefined; chunk = await response.readChunk()) json += chunk;
  return JSON.parse(json) as T;
}

/** Avoids `fetch`, some versions of which crash the process if a paused stream closes (nodejs/undici#5360). */
function sendNodeRequest(url: string, { body, ...options }: HttpRequest): Promise<HttpResponse> {
  const http = process.getBuiltinModule(url.startsWith("https:") ? "node:https" : "node:http");
  return new Promise((resolve, reject) => {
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
