import { v7 as generateUuidV7 } from "uuid";
import type { DispatcherFactory } from "./consumer/dispatcher.js";
import {
  type ConsumerSource,
  createBatchDispatchers,
  createEventDispatchers,
  EventConsumer,
} from "./consumer/event-consumer.js";
import type {
  BatchHandler,
  BatchOptions,
  ConsumerOptions,
  EventHandler,
  SubscriptionOptions,
} from "./consumer/options.js";
import { CallswitchError } from "./errors.js";
import type * as api from "./generated/schemas.js";
import { CreationShards } from "./transport/creation-shards.js";
import { Endpoints } from "./transport/endpoints.js";
import { type HttpMethod, IS_NODE } from "./transport/http.js";
import { type Address, appendFilter, appendQuery, formatResourcePath } from "./transport/paths.js";
import { Requests, type SendOptions } from "./transport/requests.js";
import type { RequestOptions } from "./transport/retries.js";
import { ShardOwners } from "./transport/shard-owners.js";
import { locateSite } from "./transport/site-locator.js";

/** An unfiltered snapshot can have tens of megabytes. */
const SNAPSHOT_ATTEMPT_TIMEOUT_MS = 5000;

/** The events of one call. If `truncated`, some are missing, as they are after retention has removed them. */
export type Journal = api.CallEvent[] & { readonly truncated: boolean };

/** A call must match every field that is defined. The times bound its start. */
export interface CallQuery {
  number?: string;
  agent_id?: string;
  queue?: string;
  interaction_id?: string;
  from_time?: Date | string;
  to_time?: Date | string;
  /** The most calls of one request, from 1 to 1,000. The default is 100. */
  limit?: number;
}

export interface ClientOptions {
  /** The URLs of gateways. List several, or one of a load balancer, so that the client can fail over. */
  urls: readonly string[];
  /** The application's bearer token. */
  token: string;
  /** The tenant as which an operator acts, or `*` for all. That needs the scope `admin` or a token of all tenants. */
  tenant?: string;
  /** The site in which the application runs. The client prefers that site's URLs and shards, and uses others while they fail. */
  site?: string;
  /** The nodes for commands, signals and `getCall`, which may be switch nodes. The default is `urls`. */
  commandUrls?: readonly string[];
  /** `websocket` pipelines commands and signals on one connection per node, in Node.js only. The default is `http`. */
  commandTransport?: "http" | "websocket";
  /** Whether a busy client sends a command or signal to the one of `commandUrls` that owns its call. The default is true. */
  ownerRouting?: boolean;
  /** The limit for all attempts of a request together. The default is 30,000. */
  requestTimeoutMs?: number;
  /**
   * The time after which an unanswered attempt moves to the next node, and which then doubles. The default is 1,000,
   * after six attempts of 400 if there is only one URL.
   */
  attemptTimeoutMs?: number;
}

/** Returns a UUIDv7. Store one before sending a command that must be retried after a crash of the application. */
export function generateRequestId(): string {
  return generateUuidV7();
}

/** Controls calls and consumes events. A failed request rejects with a `CallswitchError`. */
export class CallswitchClient {
  readonly #gateways: Endpoints;
  readonly #commandNodes: Endpoints;
  readonly #requests: Requests;
  readonly #creationShards: CreationShards;
  readonly #owners: ShardOwners | undefined;
  readonly #usesWebSocket: boolean;
  readonly #consumers = new Set<EventConsumer>();
  #closed = false;

  constructor(options: ClientOptions) {
    const { token, tenant, site, commandTransport = "http", requestTimeoutMs = 30_000, attemptTimeoutMs } = options;
    if (typeof token !== "string" || !/^[!-~]+$/.test(token)) {
      throw new TypeError("token must be a non-empty string of printable ASCII characters with no whitespace");
    }
    if (tenant !== undefined && (typeof tenant !== "string" || !/^[!-~]+$/.test(tenant))) {
      throw new TypeError("tenant must be a non-empty string of printable ASCII characters with no whitespace");
    }
    if (site !== undefined && (typeof site !== "string" || site.trim() === "")) {
      throw new TypeError("site must be a string that is not blank");
    }
    this.#usesWebSocket = commandTransport === "websocket";
    if (this.#usesWebSocket ? !IS_NODE : commandTransport !== "http") {
      throw new TypeError(`commandTransport must be "http", or "websocket" in Node.js, not "${commandTransport}"`);
    }
    this.#gateways = new Endpoints(options.urls);
    this.#commandNodes = new Endpoints(options.commandUrls ?? options.urls);
    const headers = { authorization: `Bearer ${token}`, ...(tenant !== undefined && { "callswitch-tenant": tenant }) };
    this.#requests = new Requests(headers, requestTimeoutMs, attemptTimeoutMs);
    this.#creationShards = new CreationShards(this.#requests, this.#commandNodes, site?.trim());
    if (site !== undefined) {
      for (const endpoints of [this.#gateways, this.#commandNodes]) locateSite(this.#requests, endpoints, site.trim());
    }
    if ((options.ownerRouting ?? true) && !this.#commandNodes.hasSingleUrl) {
      this.#owners = new ShardOwners(this.#requests, this.#commandNodes, this.#creationShards);
    }
  }

  /** Starts a call, once, however many attempts that takes. With no `request_id`, it goes to an online shard of the client's site. */
  createCall(command: api.CreateCallCommand, options?: RequestOptions): Promise<api.CreateCallResult> {
    if (typeof command.request_id === "string") return this.#submitCommand({}, "/v1/calls", command, options);
    return this.#creationShards.sendCreation(
      options?.timeoutMs ?? this.#requests.requestTimeoutMs,
      (requestId, routing) =>
        this.#submitCommand(
          {},
          "/v1/calls",
          { ...command, request_id: command.request_id ?? requestId },
          { ...options, ...routing },
        ),
    );
  }

  /**
   * Returns a UUIDv7 that puts a new call on an online shard of the client's site, or on that of `relatedCallId`, which it will join.
   * It returns any UUIDv7 until the client has learned the shards, which its first use starts.
   */
  generateCreationId(relatedCallId?: string): string {
    return this.#creationShards.generateId(relatedCallId);
  }

  /** Resolves once the command's result event is saved. `callId` may be a conference id. */
  async sendCommand(callId: string, command: api.Command, options?: RequestOptions): Promise<api.CommandResult> {
    return this.#submitCommand(
      { call_id: callId },
      `${formatResourcePath("calls", callId)}/commands`,
      command,
      options,
    );
  }

  /** Sends `command` to whichever call has the leg. It takes effect at most once, wherever the leg moves between its attempts. */
  async sendLegCommand(legId: string, command: api.CommandToLeg, options?: RequestOptions): Promise<api.CommandResult> {
    return this.#submitCommand({ leg_id: legId }, `${formatResourcePath("legs", legId)}/commands`, command, options);
  }

  /** Reports what a phone did. Needs the `trunk` scope. */
  async sendSignal(callId: string, signal: api.Signal, options?: RequestOptions): Promise<api.SignalResult> {
    return this.#sendAction(
      { call_id: callId },
      `${formatResourcePath("calls", callId)}/signals`,
      "signal",
      signal,
      options,
    );
  }

  async getCall(callId: string, options?: RequestOptions): Promise<api.Call> {
    return this.#requests.sendHttp(this.#commandNodes, "GET", formatResourcePath("calls", callId), undefined, options);
  }

  /** Returns every retained event of one call. `options` applies to each page. */
  async getJournal(callId: string, options?: RequestOptions & { afterSequence?: number }): Promise<Journal> {
    const events: api.CallEvent[] = [];
    let truncated = false;
    let page: api.JournalPage;
    do {
      const query = { after_sequence: events.at(-1)?.sequence ?? options?.afterSequence };
      // A conference id may name another call by the next page.
      const path = appendQuery(`${formatResourcePath("calls", events[0]?.call_id ?? callId)}/events`, query);
      page = await this.sendRequest("GET", path, undefined, options);
      events.push(...page.events);
      truncated ||= page.truncated;
    } while (page.has_more);
    return Object.defineProperty(events, "truncated", { value: truncated }) as Journal;
  }

  /** Returns the matching live calls, and the offset after which to consume their changes. */
  async getSnapshot(filter: api.Filter = {}, options?: RequestOptions): Promise<api.Snapshot> {
    const path = appendFilter("/v1/snapshot", filter);
    return this.sendRequest("GET", path, undefined, { attemptTimeoutMs: SNAPSHOT_ATTEMPT_TIMEOUT_MS, ...options });
  }

  /** Yields the retained calls that match `query`, newest first. Use `findCallPages` to learn whether others may have expired. */
  async *findCalls(query: CallQuery = {}, options?: RequestOptions): AsyncGenerator<api.CallSummary> {
    for await (const page of this.findCallPages(query, options)) yield* page.calls;
  }

  /** Requests each page when it is needed. There is at least one, with `range_covered` and `retained_from`. */
  async *findCallPages(query: CallQuery = {}, options?: RequestOptions): AsyncGenerator<api.CallPage> {
    let after: string | undefined;
    do {
      const path = appendQuery("/v1/calls", { ...query, after });
      const page: api.CallPage = await this.sendRequest("GET", path, undefined, {
        attemptTimeoutMs: SNAPSHOT_ATTEMPT_TIMEOUT_MS,
        ...options,
      });
      yield page;
      after = page.next_after;
    } while (after !== undefined);
  }

  getCluster(options?: RequestOptions): Promise<api.ClusterStatus> {
    return this.sendRequest("GET", "/v1/cluster", undefined, options);
  }

  /** Creates a subscription, unless it already exists with the same filter. */
  async createSubscription(
    name: string,
    definition: api.SubscriptionDefinition = {},
    options?: RequestOptions,
  ): Promise<api.Subscription> {
    const path = formatResourcePath("subscriptions", name);
    return this.sendRequest("PUT", path, definition, { ...options, idempotent: true });
  }

  /** Changes the filter or the partitions for the events from now on. Running consumers continue, with no lost or repeated event. */
  async updateSubscription(
    name: string,
    change: api.SubscriptionChange,
    options?: RequestOptions,
  ): Promise<api.Subscription> {
    return this.sendRequest("PATCH", formatResourcePath("subscriptions", name), change, options);
  }

  async getSubscription(name: string, options?: RequestOptions): Promise<api.Subscription> {
    return this.sendRequest("GET", formatResourcePath("subscriptions", name), undefined, options);
  }

  /** Moves the cursor, or that of `position.partition`, and stops its consumer. It is not retried after an unknown outcome. */
  async seekSubscription(name: string, position: api.Seek, options?: RequestOptions): Promise<api.Subscription> {
    return this.sendRequest("POST", `${formatResourcePath("subscriptions", name)}/seek`, position, options);
  }

  /** Deletes a subscription and stops its consumer. It is not retried after an unknown outcome. */
  async deleteSubscription(name: string, options?: RequestOptions): Promise<api.Subscription> {
    // A proxy may repeat a DELETE, so only an earlier read shows that the subscription was absent.
    const existing = await this.getSubscription(name, options);
    try {
      return await this.sendRequest("DELETE", formatResourcePath("subscriptions", name), undefined, options);
    } catch (error) {
      if (error instanceof CallswitchError && error.code === "subscription_not_found") return existing;
      throw error;
    }
  }

  /** Returns a ticket whose `path` lets a browser stream the events that match `filter`. See `consumeWithTickets`. */
  async createTicket(
    filter: api.Filter,
    options?: RequestOptions & { ttlSeconds?: number; resource?: "events" | "snapshot" },
  ): Promise<api.Ticket> {
    for (const [field, values] of Object.entries(filter)) {
      if (!values?.length) throw new TypeError(`filter.${field} is empty, so the ticket would allow every value`);
    }
    const path = appendFilter(`/v1/${options?.resource ?? "events"}`, filter);
    const body: api.TicketRequest = { path, ttl_seconds: options?.ttlSeconds };
    return this.sendRequest("POST", "/v1/tickets", body, { ...options, idempotent: true });
  }

  /** Returns a ticket with which a browser sends `commands` to the calls in which `agentId` has a leg. See `TicketCommandClient`. */
  async createCommandTicket(
    agentId: string,
    commands: api.CommandTicketRequest["commands"],
    options?: RequestOptions & { ttlSeconds?: number },
  ): Promise<api.Ticket> {
    const body: api.CommandTicketRequest = { agent_id: agentId, commands, ttl_seconds: options?.ttlSeconds };
    return this.sendRequest("POST", "/v1/tickets", body, { ...options, idempotent: true });
  }

  /**
   * Passes each event of an existing subscription to `handler`, and acknowledges it after `handler` succeeds. Different
   * partitions call `handler` concurrently.
   */
  consumeSubscription(name: string, handler: EventHandler, options: SubscriptionOptions = {}): EventConsumer {
    return this.#startSubscriptionConsumer(name, createEventDispatchers(handler, options), options);
  }

  /** The same as `consumeSubscription`, with one batch of each partition at a time. */
  consumeSubscriptionBatches(name: string, handler: BatchHandler, options: BatchOptions = {}): EventConsumer {
    return this.#startSubscriptionConsumer(name, createBatchDispatchers(handler, options), options);
  }

  /** Passes each matching event to `handler`, with no stored cursor. `afterOffset` overrides `afterTime`, which overrides `start`. */
  consumeEvents(
    handler: EventHandler,
    options: ConsumerOptions & { filter?: api.Filter; start?: api.StartPosition; afterTime?: Date | string } = {},
  ): EventConsumer {
    const path = appendQuery(appendFilter("/v1/events", options.filter ?? {}), {
      start: options.start,
      after_time: options.afterTime,
    });
    return this.#startConsumer(path, createEventDispatchers(handler, options), options);
  }

  /** Sends any other JSON request to a gateway, with failover. By default, only a `GET` counts as idempotent. */
  async sendRequest<T = unknown>(method: HttpMethod, path: string, body?: object, options?: SendOptions): Promise<T> {
    if (!path.startsWith("/")) throw new TypeError(`path must start with "/", but is "${path}"`);
    const idempotent = options?.idempotent ?? method === "GET";
    return this.#requests.sendHttp(this.#gateways, method, path, body, { ...options, idempotent });
  }

  /** Stops the consumers as `EventConsumer.stop` does, then aborts pending requests and closes the connections. */
  async close(): Promise<void> {
    this.#closed = true;
    await Promise.allSettled([...this.#consumers].map((consumer) => consumer.stop()));
    this.#requests.close();
  }

  async #submitCommand<T>(
    address: Address,
    path: string,
    fields: api.CommandFields,
    options?: RequestOptions,
  ): Promise<T> {
    const command = { ...fields, request_id: fields.request_id ?? generateRequestId() };
    try {
      return await this.#sendAction<T>(address, path, "command", command, options);
    } catch (error) {
      if (!(error instanceof CallswitchError)) throw error;
      // The commands of a failed WebSocket share one error, so each gets a copy.
      const copy = new CallswitchError(error.code, error.outcome, error.message, error);
      copy.requestId = command.request_id;
      throw copy;
    }
  }

  #sendAction<T>(
    address: Address,
    path: string,
    kind: "command" | "signal",
    body: api.CommandFields | api.Signal,
    requestOptions?: RequestOptions,
  ): Promise<T> {
    const route = this.#owners?.routeRequest(address.call_id ?? address.leg_id, (body as api.CommandFields).request_id);
    const options = { ...requestOptions, route };
    return this.#usesWebSocket
      ? this.#requests.sendWebSocketMessage(this.#commandNodes, { address, kind }, path, body, options)
      : this.#requests.sendHttp(this.#commandNodes, "POST", path, body, options);
  }

  #startSubscriptionConsumer(name: string, createDispatcher: DispatcherFactory, options: BatchOptions): EventConsumer {
    const path = formatResourcePath("subscriptions", name);
    return this.#startConsumer(`${path}/events`, createDispatcher, options, {
      sendAcknowledgment: (acknowledgment, requestOptions) =>
        this.#requests.sendHttp(this.#gateways, "POST", `${path}/acks`, acknowledgment, {
          ...requestOptions,
          isAcknowledgment: true,
        }),
      getSubscription: () => this.getSubscription(name),
    });
  }

  #startConsumer(
    path: string,
    createDispatcher: DispatcherFactory,
    options: ConsumerOptions,
    subscription?: Pick<ConsumerSource, "sendAcknowledgment" | "getSubscription">,
  ): EventConsumer {
    if (this.#closed) throw new CallswitchError("aborted", "refused", "The client is closed");
    const source = {
      gateways: this.#gateways,
      headers: this.#requests.headers,
      getPath: () => Promise.resolve(appendQuery(path, { compression: options.compression })),
      ...subscription,
      onStopped: () => this.#consumers.delete(consumer),
    };
    const consumer: EventConsumer = new EventConsumer(source, createDispatcher, options);
    this.#consumers.add(consumer);
    return consumer;
  }
}
