# Containers and changing addresses

A container starts on an empty volume, returns at another address, and has a memory limit. Each of these stopped a cluster.

## Forming a cluster

| Option | Verdict |
| --- | --- |
| Nodes form a cluster when all seeds are empty | After the loss of all volumes, or of those in one partition, they would start a second history with no operator's decision. |
| An init container writes the first data | It runs again on a replaced volume, and gives it the first storage id. That node could deny entries that it had acknowledged. |
| Create the groups in the running node | Every module that reads stored state at its start would need a second path. |
| **Send each running node the plan; it writes the same data as `init`, and starts again in its process** | Chosen. `Genesis` stays the only code that creates groups. |

The request is signed with the cluster's secret over a challenge of that process, so a replay cannot seed a later empty disk. The plan's seed is new in each run.

## Addresses

The JVM kept a lookup for 30 s, and a dialer tried only a name's first address. With three switch nodes that restart at new addresses, a phone's answer took up to
7.5 and 10.7 s. With a cache of 1 s, the longest was 0.1 s (one run, 52 calls).

A dialer also keeps its configured address beside the stored one. Without that, nodes that all move at once know only each other's old addresses. A trunk's
`switch_nodes` used to override learned addresses, so it never reached a node that had moved; `dial_addresses` now has that meaning.

## The heap

ZGC commits `-Xms` before `main` runs, so a check in Java would come after the kill. The launcher asks the JVM for the memory limit instead, which takes 30 to 60 ms, and reads no
cgroup file itself. The tests set that limit with `-XX:MaxRAM`, and not with a cgroup.
