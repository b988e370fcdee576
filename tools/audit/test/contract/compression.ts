import assert from "node:assert/strict";
import { test } from "node:test";
import { openRequest } from "../../src/client/http.js";
import type { Application } from "../support/application.js";

export function registerCompressionTests(api: Application): void {
  test("only the compression parameter sets Content-Encoding", async () => {
    for (const [query, expectedEncoding] of [
      ["", undefined],
      ["?compression=zstd", "zstd"],
    ]) {
      const response = await openRequest("GET", `${api.url}/v1/events${query}`, {
        token: api.token,
        headers: { "accept-encoding": "zstd" },
      });
      response.destroy();
      assert.deepEqual([response.statusCode, response.headers["content-encoding"]], [200, expectedEncoding]);
    }
  });

  for (const transport of ["sse", "websocket"] as const) {
    test(`${transport}: a compressed stream equals the plain one, in a catch-up and live`, async (context) => {
      const { call_id } = await api.createCall();
      const plain = await api.openStream(transport, "/v1/events?after_offset=0");
      const compressed = await api.openStream(transport, "/v1/events?after_offset=0&compression=zstd");
      context.after(() => [plain, compressed].forEach((stream) => stream.close()));
      // Batches below 1.5 KiB are framed without compression.
      for (const repeatCount of [1, 100, 5000]) {
        const reply = await api.runCommand(call_id, {
          type: "play",
          text: "Hello",
          user_data: "é\n😀".repeat(repeatCount),
        });
        const { offset } = await api.waitForResultEvent(reply);
        const events = await compressed.readThrough(offset);
        assert.equal(events.length, offset - compressed.ready.after_offset!);
        assert.deepEqual(events, await plain.readThrough(offset));
      }
    });
  }
}
