import type { CallswitchClient, EventHandler, SubscriptionOptions } from "../../src/index.js";

export const MODES = ["serial", "parallel", "batch"] as const;

/** Starts a standby that passes one event at a time to `handler`, whatever the mode. */
export function startConsumer(
  client: CallswitchClient,
  mode: (typeof MODES)[number],
  handler: EventHandler,
  overrides: SubscriptionOptions = {},
) {
  const options = { standby: true, idleTimeoutMs: 60_000, onRetry: () => undefined, ...overrides };
  return mode === "batch"
    ? client.consumeSubscriptionBatches("billing", ([event], _context, signal) => handler(event!, signal), {
        ...options,
        maxBatchSize: 1,
      })
    : client.consumeSubscription("billing", handler, { ...options, concurrency: mode === "serial" ? 1 : 4 });
}
