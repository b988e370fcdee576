export { type CallQuery, CallswitchClient, type ClientOptions, generateRequestId, type Journal } from "./client.js";
export type { EventConsumer } from "./consumer/event-consumer.js";
export type {
  BatchHandler,
  BatchOptions,
  ConsumerOptions,
  EventHandler,
  FailureOptions,
  PartitionContext,
  SubscriptionOptions,
} from "./consumer/options.js";
export { consumeWithTickets, type TicketConsumerOptions } from "./consumer/tickets.js";
export { CallswitchError } from "./errors.js";
export type * from "./generated/schemas.js";
export { ExactNumber, formatJson, parseJson } from "./json.js";
export { TicketCommandClient, type TicketCommandOptions } from "./ticket-commands.js";
export type { RequestOptions } from "./transport/retries.js";
