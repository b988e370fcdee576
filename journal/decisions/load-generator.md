# Generating checked, open-loop load

## Problem

A run must hold 40,000 calls at a stated event rate within seconds, time 375,000 deliveries a second from each action's
scheduled time, and accept traffic that its authors never thought of.

## How a consumer learns the scheduled time

| Option | Cost for each delivery |
| --- | --- |
| Parse the event, and look its request id or signal number up in a shared table | A header parse and a lookup. With a consumer 90 s behind, the table holds 2 million entries. |
| One consumer does that, and publishes the time by offset | The others would wait for it, or be measured late |
| **End `user_data` with the time** | 16 bytes at a fixed distance from the event's end |

The last option keeps nothing for each action. Unfinished actions are the number sent less the number of stamped events that one
unfiltered consumer saw. A duplicate could hide a loss in that difference, but the checker reports both.

## The step language

Fixed step kinds, such as "consult and transfer", would have been shorter to write, and would have tied every workload to the
flows that the generator knows. A step is instead any command or signal with variables. Only signals and call creation are
special. The price is `extra_events`: the planner cannot know that a hangup causes three events. The result therefore counts
rates from delivered events. Planned against delivered events/s: 750 and 737, 750 and 732, 500 and 511, 1,250 and 1,270.

## Reaching 40,000 calls

Conversation length follows from the call count and the arrival rate, so `steady` has conversations of almost 5 minutes, and
would need several of them to level off. The fill starts them all and gives each the remainder of a length-biased lognormal
duration, which is the steady state. With a target of 1,200 calls, the means over two 100 s runs were 1,194 and 1,178.

A call's setup is about 6.3 events, so the default fill of 15 s runs at about 17,000 events/s. With `broadcast`'s 300 unfiltered
consumers, that is 5 million deliveries/s against the workload's 1.5 million, and the backlog reached into the measurement. Its fill
now takes 60 s. The measured traffic is the same, since conversations start to end only after the fill. Two things follow:
`broadcast`'s `cold_start_latency_ms` covers only the fill, and its result says nothing about 25,000 events/s.

## Transfers between owners

An application cannot choose a call's owner. Choosing request ids that hash to another node's shard would use the server's
internals. So the generator starts N/(N-1) times the rate on N nodes, and counts from the events' `owner` how many crossed.
On 3 nodes that is 750 transfers a second for 500, which makes the small cluster's run harder, not easier.

## How compressible the application data is

Payloads were random characters, which no LZ77 compressor can shrink, so every measurement of compression was too pessimistic.
A short list of real sentences would have erred the other way. They now come from a vocabulary of 10,000 made-up words with Zipf
frequencies and recurring word pairs, and 4% of the tokens are random numbers or ids.

The references are files of Snappy's test corpus. Each text was cut into payloads of 134 bytes, which were shuffled. Ratios:

| Text | LZ4, 4 KiB blocks | LZ4, 96 KiB | zstd -1, 4 KiB | zstd -1, 96 KiB |
| --- | --- | --- | --- | --- |
| Random characters, as before | 1.00 | 1.00 | 1.32 | 1.34 |
| **Synthetic text** | 1.22 | 1.38 | 1.90 | 2.19 |
| A play (`asyoulik.txt`) | 1.26 | 1.47 | 1.77 | 2.18 |
| A novel (`alice29.txt`) | 1.31 | 1.59 | 1.86 | 2.34 |
| URLs | 1.44 | 1.77 | 1.95 | 2.63 |
| HTML | 2.00 | 3.29 | 2.62 | 4.76 |

So the text is at the less compressible end of real data. The peer benchmark draws from the same text.
`payload: {content: random}` keeps the worst case measurable.

## Wrong guesses

- The progress line first showed the latency of the actions scheduled in the last second. That can never exceed one second,
  and read 0 during a stall. It now shows the second's deliveries; the result's timeline still goes by scheduled time.
- An activity needs an idle conversation. In a 37 s outage with 600 calls, 10,287 found none. Queueing them would blame the
  cluster whenever a small workload's calls are merely busy, so they are reported as `skipped_activities`.

## The stall of other calls

A node's failure should not affect the calls of other nodes, but a fault's stall is the maximum over all actions. The first version of a
separate figure started a measurement when the generator injected a fault. That is useless on separate machines, where faults come from
outside. So the timeline has the figure for every switch node and second, and a fault's figure is derived from it.

An action's stamp now names its entry node, and one unfiltered consumer follows owners and joins. It parses an action's event only if the
latency exceeds the lowest of that second's maxima.

| Fault | Stall, ms | Of other calls, ms |
| --- | --: | --: |
| Kill | 369 | 111 |
| Pause | 570 | 51 |
| Isolation | 627 | 66 |

That is one run of `shift-change` at scale 0.05, with 3 switch nodes and 3 gateways on 8 cores that other work also loaded. With three nodes,
every shard loses a replica in each fault.
