import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { CallswitchClient } from "@callswitch/sdk";
import { ROOT_DIRECTORY, waitUntil } from "@callswitch/testing";
import { type EventOfType, startSipFixture, TRUNK } from "./sip/fixture.js";

/** In each direction. The manual's figure has a higher rate and duration. */
const CALLS_PER_SECOND = Number(process.env.SIP_CALLS_PER_SECOND ?? 40);
const DURATION_SECONDS = Number(process.env.SIP_DURATION_SECONDS ?? 8);
const CALL_COUNT = CALLS_PER_SECOND * DURATION_SECONDS;
const TALK_MS = 2000;
const BILLING_TOLERANCE_MS = 1000;

const { cluster, listeners, allocatePorts, startAdapter } = await startSipFixture(3);

/** Runs sipp until it has completed every call, and returns the time that it has logged for each number. */
async function runSipp(scenario: string, port: number, ...sippArguments: string[]): Promise<Map<string, number>> {
  const logFile = join(cluster.directory, `${scenario}.log`);
  const options = {
    sf: join(ROOT_DIRECTORY, `deploy/test/sip/${scenario}.xml`),
    i: "127.0.0.1",
    p: port,
    mi: "127.0.0.1",
    mp: allocatePorts(4),
    ci: "127.0.0.1",
    cp: allocatePorts(),
    m: CALL_COUNT,
    buff_size: 4 << 20,
    timeout: DURATION_SECONDS + 60,
    log_file: logFile,
    error_file: `${logFile}.errors`,
  };
  const flags = ["-nostdin", "-timeout_error", "-trace_logs", "-trace_err"];
  const values = Object.entries(options).flatMap(([name, value]) => [`-${name}`, String(value)]);
  await promisify(execFile)("sipp", [...values, ...flags, ...sippArguments], { maxBuffer: 1 << 28 }).catch(() => {
    const errors = readFileSync(options.error_file, "utf8").split("\n");
    assert.fail(
      `sipp failed as ${scenario}:\n${errors
        .filter((line) => /Aborting|rror|timed? ?out/.test(line))
        .slice(0, 5)
        .join("\n")}`,
    );
  });
  const lines = readFileSync(logFile, "utf8").trim().split("\n");
  return new Map(lines.map((line) => line.split(/\s+/)).map((words) => [words[0]!, 1000 * Number(words.at(-1))]));
}

test("sipp completes every call in both directions through a switch node's kill, with one right bill each", async (context) => {
  const [adapterPort, callerPort, calleePort] = [allocatePorts(), allocatePorts(), allocatePorts()];
  const peers = {
    caller: { address: `127.0.0.1:${callerPort}`, prefixes: [] },
    callee: { address: `127.0.0.1:${calleePort}` },
  };
  await startAdapter(adapterPort, { peers }, "-Xmx2g");
  const client = new CallswitchClient({
    urls: cluster.gatewayUrls,
    token: cluster.token,
    commandTransport: "websocket",
  });
  context.after(() => client.close());
  const bills: EventOfType<"leg.hangup">["data"][] = [];
  const commands: Promise<unknown>[] = [];
  const outboundLegIds = new Set<string>();
  listeners.push((event) => {
    if (event.type === "call.created" && event.data.reason === "incoming") {
      commands.push(client.sendCommand(event.call_id, { type: "answer", leg_id: event.leg_id! }));
    } else if (event.type === "call.created") {
      outboundLegIds.add(event.leg_id!);
    } else if (event.type === "leg.answered" && outboundLegIds.has(event.leg_id)) {
      commands.push(sleep(TALK_MS).then(() => client.sendCommand(event.call_id, { type: "hangup" })));
    } else if (event.type === "leg.hangup") {
      bills.push(event.data);
    }
  });

  async function originateCalls(): Promise<void> {
    const startMs = performance.now();
    for (let index = 0; index < CALL_COUNT; index++) {
      const delayMs = startMs + (1000 * index) / CALLS_PER_SECOND - performance.now();
      if (delayMs > 0) await sleep(delayMs);
      commands.push(client.createCall({ type: "originate", trunk: TRUNK, to: `out-${index}` }));
    }
  }
  const rateArguments = ["-r", String(CALLS_PER_SECOND), "-l", String(CALL_COUNT), "-d", String(TALK_MS)];
  const [answerTimes, hangupTimes] = await Promise.all([
    runSipp("callee", calleePort),
    runSipp("caller", callerPort, ...rateArguments, `127.0.0.1:${adapterPort}`),
    originateCalls(),
    sleep(500 * DURATION_SECONDS).then(() => cluster.killNode("switch-1")),
  ]);
  await Promise.all(commands);
  await waitUntil("every leg has a bill", () => bills.length >= 2 * CALL_COUNT);

  assert.deepEqual(bills.map(({ to }) => to).sort(), [...answerTimes.keys(), ...hangupTimes.keys()].sort());
  let maxErrorMs = 0;
  for (const bill of bills) {
    const inbound = bill.direction === "inbound";
    const errorMs = inbound
      ? Date.parse(bill.ended_at) - hangupTimes.get(bill.to)!
      : Date.parse(bill.answered_at!) - answerTimes.get(bill.to)!;
    maxErrorMs = Math.max(maxErrorMs, Math.abs(errorMs));
    assert.deepEqual(
      [
        bill.cause,
        bill.estimated,
        bill.hung_up_by,
        Math.abs(errorMs) < BILLING_TOLERANCE_MS,
        bill.talk_ms > TALK_MS - 100,
      ],
      [16, false, inbound ? "phone" : "application", true, true],
      `${JSON.stringify(bill)} differs by ${errorMs} ms from sipp's log`,
    );
  }
  context.diagnostic(`${bills.length} bills, which differ from sipp's times by at most ${Math.ceil(maxErrorMs)} ms`);
});
