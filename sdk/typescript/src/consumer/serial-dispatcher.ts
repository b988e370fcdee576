import type { CallEvent } from "../generated/schemas.js";
import type { Dispatcher } from "./dispatcher.js";
import type { HandlerLease } from "./handler-lease.js";
import type { EventHandler } from "./options.js";

/** Handles one event at a time, in offset order. */
export class SerialDispatcher implements Dispatcher {
  firstPendingOffset: number | undefined;

  constructor(
    private readonly handler: EventHandler,
    private readonly lease: HandlerLease,
    private readonly onFailure: (error: unknown) => void,
  ) {}

  async addEvents(events: CallEvent[]): Promise<void> {
    try {
      for (const event of events) {
        this.firstPendingOffset = event.offset;
        while (!this.lease.tryStartHandler()) {
          if (this.lease.isStopped) return;
          await this.lease.waitForRetry();
        }
        const result = this.handler(event);
        if (typeof result === "object") await Promise.resolve(result);
      }
      this.firstPendingOffset = undefined;
    } catch (error) {
      this.onFailure(error);
    }
  }

  getHandledSequences(): Map<string, number> {
    return new Map();
  }

  waitForHandlers(): Promise<void> {
    return Promise.resolve();
  }
}
