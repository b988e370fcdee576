import { crc32 } from "node:zlib";
import { openStream, parseOffset } from "../client/event-stream.js";
import type { HistoryRecord } from "../history.js";
import { waitUntil } from "../wait.js";

/** Reads every event through `endOffset` from the gateway at `url` alone, and returns their checksum. */
export async function readCopy(url: string, token: string, endOffset: number): Promise<HistoryRecord> {
  let offset = 0;
  let checksum = 0;
  await waitUntil(`the copy of the feed at ${url}`, async () => {
    const onEvent = (json: string) => {
      if (offset >= endOffset) return;
      offset = parseOffset(json);
      checksum = crc32(json, checksum);
    };
    const listener = { onEvent, onControl: () => undefined };
    const streamUrl = `${url}/v1/events?after_offset=${offset}`;
    const stream = await openStream("sse", streamUrl, { token }, listener).catch(() => undefined);
    const timer = setInterval(() => offset >= endOffset && stream?.close(), 50);
    await stream?.closed;
    clearInterval(timer);
    return offset >= endOffset;
  });
  return { kind: "copy", gatewayUrl: url, checksum };
}
