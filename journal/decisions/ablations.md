# Measuring one change at a time

**Problem.** Many optimizations arrived in groups, so their entries had only a group's gain. Reverting a single commit no longer
works, because later commits rewrote the same files.

**Method.** An ablation disables one change in `614bf55` with a temporary switch, and compares that with the unchanged code in a small
driver of the real classes. The switches and drivers are not in the repository, and these runs have no verdict from the checker.

| Kind | Where it ran | Repetition |
| --- | --- | --- |
| Times | A 32-core AMD EPYC virtual machine: nine drivers at once, each pinned to 2 or 4 cores | Three runs, each with all variants |
| Counts of messages, bytes and pages | The deterministic simulation, in which computing takes no time | Seeds 1 to 3 |

An entry says where its method differs. Cells list the three runs in order. **The host withheld CPU time in the first run**, and to a lesser degree in some of the second.

| Entry | A clear gain | Little or none, or not the intended one |
| --- | --- | --- |
| [Catch-up](catch-up.md#each-change-alone) | Signatures, compact pages, the priority reader, framing on workers | One-page turns, read-ahead for a full socket, larger budgets |
| [Encoded calls](encoded-calls.md#each-change-alone) | Shared snapshots, delayed acknowledgments | JSON parsing |
| [Event store](event-store.md#live-calls-on-demand) | | The unsorted call index |
| [Fan-out](fan-out.md#the-budget-alone) | The write budget, in a broadcast | The same with 100 mostly filtered streams |
| [Sequencing](feed-sequencing.md) | Paced progress reports, blocks | |
| [Generator](generator-cpu.md#each-change-alone) | Fewer threads, the weight array, time parsing | The collector, huge pages, compact headers |
| [Java SDK](java-sdk-failover.md#retries-under-overload) | The retry budget, the half-open timeout | Attempts without futures |
| [Node's JVM](node-jvm.md#each-change-alone) | No proactive cycles, the cap on the headroom | Ignoring small decreases |
| [Overload](overload.md#what-fed-the-collapse) | The resend budget, the read limit | |
| [Scale](scale.md#the-feed-leaders-link) | Relays | |

A driver shows the quantity that a change was meant to improve. It does not show the change's share of a whole cluster's latency.
