# The console's data and rendering

The console must stay responsive at 40,000 calls, must not slow delivery, and must not add Node.js to the server's build.

## Call search

Measured over HTTP with 40,000 calls (about 150 bytes of attributes each), on 8 cores at a load average of 16 to 24:

| Option | Response | Time |
| --- | --- | --- |
| Download the snapshot, to search it in the page | 26 MB | 277-310 ms before parsing (3 runs) |
| `search` and `limit=50` on `/v1/snapshot`, one match | 695 bytes | 33-82 ms, median 50 (15 runs) |
| The same with no search text | 32 KB | 13-16 ms (15 runs) |

The gateway searches, on its snapshot worker. Chromium reported no task over 50 ms while typing. A text index was not built,
because every event would pay for it. Each request then copied the list of live calls on the core thread, so this page
refreshes every five seconds instead of every second. The core thread no longer makes that copy: a worker [computes the live calls](event-store.md#live-calls-on-demand).

## Latency plots

| Option | Assessment |
| --- | --- |
| Stream events to the page and compare their `time` with its clock | Not built: up to 25,000 events/s for each tab, and the browser's clock skew |
| Send histograms in every node's status report | Not built: it makes the controller carry monitoring data |
| Two histograms in `/metrics`, which the page parses | Chosen: the alerts need them anyway, and there is no new endpoint |

The page therefore shows only the commands that entered at its own gateway; Grafana shows all. A delivery loop decodes one
more event for each page of events. Timing every event would force a gateway with no stream to decode them all.

## Rendering

The files are plain ES modules, with uPlot from a WebJar. Replacing a table every second would lose the focus and any click
in progress, so `updateChildren` keeps unchanged nodes. The content security policy requires Trusted Types and allows no
policy, so an `innerHTML` assignment throws instead of injecting markup.

The screenshots showed three faults that the passing tests had not:

- With another node down, a node showed `drained` while its drain still waited for replicas. Stopping it would have taken
  calls offline. The page now shows `draining` while its own drain request is unanswered.
- A separate column for the drain's progress made the other cells wrap. The progress now replaces the ownership bar.
- A closed call showed empty panels for legs and attributes.

## 70,000 subscriptions

The page downloaded every subscription each second, which is 70 requests and about 30 MB at that size (an estimate). A slow sweep in the page would leave a search waiting for a minute.
So the gateway ranks them (`search=`), one page of 1,000 in each task of its core thread, with 1 ms between them. An index by lag was not built, because every acknowledgment would pay for it.
