import { CallswitchClient, type ClientOptions, generateRequestId } from "./client.js";
import { CallswitchError } from "./errors.js";
import type * as api from "./generated/schemas.js";
import type { RequestOptions } from "./transport/retries.js";

export interface TicketCommandOptions extends Pick<ClientOptions, "requestTimeoutMs" | "attemptTimeoutMs"> {
  /** The URLs of nodes whose `http.cors_origins` lists the page's origin. */
  urls: readonly string[];
  /** Gets the `ticket` of a new command ticket from the application's server. Its failure fails the command that needed it. */
  getTicket: () => Promise<string>;
}

type CommandSender = (client: CallswitchClient) => Promise<api.CommandResult>;

/** Sends an agent's commands with no token, as a browser page should. It replaces its ticket when that has expired. */
export class TicketCommandClient {
  readonly #options: TicketCommandOptions;
  /** Uses HTTP and has no consumer, so a replaced one holds nothing once its requests have ended. */
  #client: Promise<CallswitchClient> | undefined;

  constructor(options: TicketCommandOptions) {
    this.#options = options;
  }

  /** Resolves once the command's result event is saved. It takes effect at most once, also across two tickets. */
  async sendCommand(callId: string, command: api.Command, options?: RequestOptions): Promise<api.CommandResult> {
    const request = { ...command, request_id: command.request_id ?? generateRequestId() };
    return this.#sendWithRenewal((client) => client.sendCommand(callId, request, options));
  }

  /** The same, for the call that has the leg `legId` when the command runs. */
  async sendLegCommand(legId: string, command: api.CommandToLeg, options?: RequestOptions): Promise<api.CommandResult> {
    const request = { ...command, request_id: command.request_id ?? generateRequestId() };
    return this.#sendWithRenewal((client) => client.sendLegCommand(legId, request, options));
  }

  async #sendWithRenewal(send: CommandSender): Promise<api.CommandResult> {
    try {
      return await this.#sendWithTicket(send);
    } catch (error) {
      if (!isUnauthorized(error)) throw error;
      return this.#sendWithTicket(send).catch((laterError: unknown) => {
        // Only the owner's answer settles an earlier attempt that may have taken effect.
        const isSettled = laterError instanceof CallswitchError && laterError.outcome === "rejected";
        throw error.outcome === "unknown" && !isSettled ? error : laterError;
      });
    }
  }

  async #sendWithTicket(send: CommandSender): Promise<api.CommandResult> {
    const pendingClient = (this.#client ??= this.#createClient());
    let client: CallswitchClient | undefined;
    try {
      client = await pendingClient;
      return await send(client);
    } catch (error) {
      if ((!client || isUnauthorized(error)) && this.#client === pendingClient) this.#client = undefined;
      throw error;
    }
  }

  async #createClient(): Promise<CallswitchClient> {
    const { urls, requestTimeoutMs, attemptTimeoutMs, getTicket } = this.#options;
    return new CallswitchClient({
      urls,
      requestTimeoutMs,
      attemptTimeoutMs,
      token: await getTicket(),
      ownerRouting: false,
    });
  }
}

function isUnauthorized(error: unknown): error is CallswitchError {
  return error instanceof CallswitchError && error.code === "unauthorized";
}
