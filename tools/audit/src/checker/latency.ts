import type { Operation } from "./action-rules.js";

const INTERVAL_MS = 10_000;

function formatPercentiles(latencies: number[]): string {
  latencies.sort((left, right) => left - right);
  return [0.5, 0.99, 1].map((rank) => latencies[Math.ceil(rank * latencies.length) - 1]).join("/");
}

/** Returns one line per interval, with the p50/p99/max milliseconds from first attempt to reply and to delivery. */
export function formatTimeline(operations: Iterable<Operation>): string[] {
  const intervals = new Map<number, { reply: number[]; delivery: number[] }>();
  for (const { startMs, finalMs, results } of operations) {
    if (finalMs === undefined || results[0] === undefined) continue;
    const intervalStartMs = startMs - (startMs % INTERVAL_MS);
    const latencies = intervals.get(intervalStartMs) ?? { reply: [], delivery: [] };
    intervals.set(intervalStartMs, latencies);
    latencies.reply.push(finalMs - startMs);
    latencies.delivery.push(results[0].timeMs - startMs);
  }
  return [...intervals]
    .sort(([left], [right]) => left - right)
    .map(([startMs, { reply, delivery }]) => {
      const time = new Date(startMs).toISOString().slice(11, 19);
      return `${time} actions ${reply.length} reply ${formatPercentiles(reply)} delivery ${formatPercentiles(delivery)}`;
    });
}
