import { createServer, type IncomingMessage, request as sendRequest, type ServerResponse } from "node:http";
import type { TestContext } from "node:test";
import { listenOnFreePort } from "@callswitch/testing";

/** May delay `request`, change its `url`, or answer it by writing the head of `response`. */
export type RequestInterceptor = (request: IncomingMessage, response: ServerResponse) => unknown;

/** Starts an HTTP proxy of `gatewayUrl` that refuses WebSockets, and returns an example's environment for it. */
export async function startProxy(context: TestContext, gatewayUrl: string, interceptRequest: RequestInterceptor) {
  async function forwardRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
    await interceptRequest(request, response);
    if (response.headersSent) return;
    const { method, headers, url } = request;
    const upstream = sendRequest(gatewayUrl + url, { method, headers, agent: false }, (reply) =>
      reply.pipe(response.writeHead(reply.statusCode!, reply.headers)),
    );
    response.on("close", () => upstream.destroy());
    request.pipe(upstream.on("error", () => response.destroy()));
  }
  const server = createServer((request, response) => void forwardRequest(request, response));
  server.on("upgrade", (_request, socket) => socket.destroy());
  context.after(() => server.close().closeAllConnections());
  return { environment: { CALLSWITCH_URL: await listenOnFreePort(server) }, server };
}

/** Answers the reads and commands of each call for which `isOffline` is true, as a node does while its shard has no owner. */
export function simulateOfflineCalls(isOffline: (callId: string) => boolean): RequestInterceptor {
  return ({ url, method }, response) => {
    const callId = /^\/v1\/calls\/([^/]+)(\/commands)?$/.exec(url!)?.[1];
    if (!callId || !isOffline(callId)) return;
    const [status, body] =
      method === "GET"
        ? [200, { call_id: callId, status: "offline", agent_ids: [], attributes: {}, legs: [], successors: [] }]
        : [503, { status: 503, code: "call_offline", outcome: "refused", detail: `Call ${callId} is offline.` }];
    response.writeHead(status, { "content-type": "application/json" }).end(JSON.stringify(body));
  };
}
