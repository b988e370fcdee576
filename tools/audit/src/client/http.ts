import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import type { CallReply, Reply } from "./model.js";

export interface RequestOptions {
  token?: string;
  /** A string or a buffer is sent unchanged, and any other value as JSON. */
  body?: unknown;
  headers?: Record<string, string>;
  /** The longest time without any data from the server. */
  timeoutMs?: number;
}

export interface HttpReply<Body = CallReply> extends Reply<Body> {
  headers: http.IncomingHttpHeaders;
}

export function createHeaders(options: RequestOptions): Record<string, string> {
  return { ...(options.token === undefined ? {} : { authorization: `Bearer ${options.token}` }), ...options.headers };
}

/** Sends one request, with no retry, and resolves when the response's headers arrive. */
export function openRequest(method: string, url: string, options: RequestOptions): Promise<http.IncomingMessage> {
  const { body, timeoutMs = 30_000 } = options;
  return new Promise((resolve, reject) => {
    const transport = url.startsWith("https:") ? https : http;
    const request = transport.request(url, { method, headers: createHeaders(options), timeout: timeoutMs }, resolve);
    request.on("error", reject);
    request.on("timeout", () => request.destroy(new Error(`${method} ${url}: no data for ${timeoutMs} ms`)));
    request.end(typeof body === "string" || Buffer.isBuffer(body) ? body : JSON.stringify(body));
  });
}

export async function readReply<Body = CallReply>(response: http.IncomingMessage): Promise<HttpReply<Body>> {
  const content = await text(response);
  const body: unknown = response.headers["content-type"]?.includes("json") ? JSON.parse(content) : content;
  return { status: response.statusCode!, headers: response.headers, body: body as Body };
}

export async function sendRequest<Body = CallReply>(method: string, url: string, options: RequestOptions) {
  return readReply<Body>(await openRequest(method, url, options));
}
