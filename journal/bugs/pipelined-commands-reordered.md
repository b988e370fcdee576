# Pipelined commands ran out of order (fixed)

- **Found by:** an independent test (a model). The first flood on a cold cluster gave six inversions, beside errors of offline shards. That run was not repeated, so this is the cause that the code and the simulation show.
- **Cause:** An owner that stops serving returns each attempt to its router, which probes and then resends. If the same node served again meanwhile, it ran the attempts that were on their way or waited for admission, before that resend. A flood made that queue long.
- **Fix:** `OriginFences`. After one returned attempt, the node returns all of that router's for the shard until it has confirmed a probe.
- **Remains:** A command that gets an error and is retried runs after the later ones, as does one whose message was lost.
- **Tests:** `OwnershipTest.keepsOrderOfRequestsThatArriveAfterBriefPauseOfService` and `AdmissionTest.keepsOrderOfWaitingCommandsWhenOwnerStopsServingBriefly`, which both failed before.
- **Open, and not reproduced:** On a starved host, the last 575 of 1,200 pipelined commands once got errors, in order. The likely cause is that `RequestRouter` counts its offline timeout from a request's start, so one that has waited 1.7 s for admission fails as soon as it is returned. The fence now returns the whole queue at once.
