// Answers each request after 20 ms, and prints the rate and the events' age every 5 s. Usage: node bench-receiver.js PORT
import cluster from "node:cluster";
import { createServer } from "node:http";
import process from "node:process";
import { text } from "node:stream/consumers";
import { setInterval, setTimeout } from "node:timers";

const WORKER_COUNT = 4;
const REPORT_SECONDS = 5;
const agesMs = [];

if (cluster.isPrimary) {
  for (let index = 0; index < WORKER_COUNT; index++) cluster.fork().on("message", (ages) => agesMs.push(ages));
  setInterval(() => {
    const sorted = Int32Array.from(agesMs.splice(0).flat()).sort();
    const [p50, p99] = [0.5, 0.99].map((fraction) => sorted[Math.floor(fraction * sorted.length)]);
    if (sorted.length > 0) process.stdout.write(`${sorted.length / REPORT_SECONDS} events/s, age ${p50} / ${p99} ms\n`);
  }, REPORT_SECONDS * 1000);
} else {
  setInterval(() => process.send(agesMs.splice(0)), 50);
  createServer(async (request, response) => {
    agesMs.push(Date.now() - Date.parse(/"time":"([^"]+)"/.exec(await text(request))[1]));
    setTimeout(() => response.end(), 20);
  }).listen({ port: Number(process.argv[2]), host: "127.0.0.1", backlog: 4096 });
}
