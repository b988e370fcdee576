import { CallswitchError } from "../errors.js";
import { Endpoints } from "../transport/endpoints.js";
import { IS_NODE } from "../transport/http.js";
import { createEventDispatchers, EventConsumer } from "./event-consumer.js";
import type { ConsumerOptions, EventHandler } from "./options.js";

export interface TicketConsumerOptions extends Omit<ConsumerOptions, "compression"> {
  /** The URLs of gateways whose `http.cors_origins` lists the page's origin. */
  urls: readonly string[];
  /** Gets the `path` of a new ticket from the application's server, for each connection. A failure is retried. */
  getTicketPath: () => Promise<string>;
  /** The default is `websocket` in a browser, whose tabs share six HTTP connections to a host. Node.js has only `sse`. */
  transport?: "websocket" | "sse";
}

/** Consumes events with no token, as a browser page should. The tickets determine the filter. */
export function consumeWithTickets(handler: EventHandler, options: TicketConsumerOptions): EventConsumer {
  const { transport = IS_NODE ? "sse" : "websocket" } = options;
  const usesWebSocket = transport === "websocket";
  if (usesWebSocket ? IS_NODE : transport !== "sse") {
    throw new TypeError(`transport must be "sse", or "websocket" in a browser, not "${transport}"`);
  }
  async function getPath(): Promise<string> {
    const path = await options.getTicketPath();
    if (typeof path === "string" && path.startsWith("/v1/")) return path;
    throw new CallswitchError(
      "invalid_request",
      "rejected",
      'getTicketPath must return a string that starts with "/v1/"',
    );
  }
  return new EventConsumer(
    { gateways: new Endpoints(options.urls), headers: {}, usesWebSocket, getPath },
    createEventDispatchers(handler, options),
    options,
  );
}
