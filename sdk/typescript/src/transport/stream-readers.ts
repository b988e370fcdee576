import { createParser } from "eventsource-parser";
import { fetchResponse } from "./http.js";

/** A browser's WebSocket cannot pause, so it is closed at this backlog. The consumer then resumes on a new one. */
const MAX_QUEUED_CHARACTERS = 4 * 1024 * 1024;

/** Waits for input and returns the JSON texts of the messages that it completes, or undefined at the end of the stream. */
export type StreamReader = () => Promise<string[] | undefined>;

/** Opens a server-sent event stream, which `signal` closes. */
export async function openEventStream(
  url: string,
  headers: Record<string, string>,
  signal: AbortSignal,
): Promise<StreamReader> {
  const accept = "text/event-stream";
  const response = await fetchResponse(url, accept, { method: "GET", headers: { ...headers, accept }, signal });
  const messages: string[] = [];
  const parser = createParser({ onEvent: ({ data }) => messages.push(data) });
  return async () => {
    const chunk = await response.readChunk();
    if (chunk === undefined) return undefined;
    parser.feed(chunk);
    return messages.splice(0);
  };
}

/** Opens a browser's WebSocket, which `signal` closes. Returns undefined if the upgrade fails; a browser hides why. */
export function openWebSocketStream(url: string, signal: AbortSignal): Promise<StreamReader | undefined> {
  signal.throwIfAborted();
  const socket = new WebSocket(url.replace(/^http/, "ws"));
  signal.addEventListener("abort", () => socket.close());
  const messages: string[] = [];
  let queuedCharacterCount = 0;
  let notifyReader: (() => void) | undefined;

  async function readMessages(): Promise<string[] | undefined> {
    if (messages.length === 0 && socket.readyState === WebSocket.OPEN) {
      await new Promise<void>((resolve) => (notifyReader = resolve));
    }
    queuedCharacterCount = 0;
    return messages.length > 0 ? messages.splice(0) : undefined;
  }

  socket.onmessage = ({ data }: MessageEvent<string>) => {
    messages.push(data);
    queuedCharacterCount += data.length;
    if (queuedCharacterCount > MAX_QUEUED_CHARACTERS) socket.close();
    notifyReader?.();
  };
  return new Promise((resolve) => {
    socket.onopen = () => resolve(readMessages);
    socket.onclose = () => {
      resolve(undefined);
      notifyReader?.();
    };
  });
}
