# Commands that follow a call or leg

**Problem.** An application had to track each change of `call_id`, and resend to the successor. A successor knows its ancestors' request ids only through three lossy
summaries, so such a resend can get 410 in place of its outcome (J7), or in one case run again (cluster-4).

| Option | Result |
| --- | --- |
| Forward along the lineage, and let each call check its own outcomes | The first plan, and wrong. A closed call expires after 15 minutes while the address still works, so a later retry passes the expired call and runs again. |
| The same, and keep every ancestor while a descendant lives | A conference under churn has 54,000 ancestors in 15 minutes, each a hop and an unbounded record. A leg's shortcut skips the shards that it left and came back from. |
| The address's own shard binds each id to one call, then forwards | Exact, but two commits for every command, and a further round trip to find that call |
| The outcomes move with the address (chosen) | One commit. The current call has every outcome, so any shortcut is safe. A join across shards carries them in its vote. |

Only the last was built. `AddressResolver` has the safety argument.

- A leg has its own scope, which a join or split within a shard moves by reference. The call ids that lead to one call share one scope, so a join does not get slower with each ancestor.
- A scope expires its outcomes exactly as a conference does, so `ExpiringOutcomes` was extracted from `Conference`.
- Legs reuse `LegLocations`. Call ids needed `SuccessorTable`. Its record is made when the call expires, not when it is superseded: that keeps the table off the path of a join, and holds
  a record for about the successor's duration, where it would otherwise be 15 minutes more. The price is a walk through stored calls, which yields every 512 hops.
- With a `leg_id`, the addressed call is ignored. Requiring that it had the leg would reject the usual sequence of a `dial` and a `hold` at one old address, and cannot be checked once that call has expired.

**Latency.** One run on a busy machine, with 3 switch nodes, 24 shards and a client at a gateway. It sent 400 `set_attributes` of each kind alternately, one at a time. Each cell is p50 / p99 in ms.
A round is about 6 ms, and each hop to another node can wait for one. The first row includes the warm-up.

| The call has moved | To its current id | To the leg | To the first call id |
| --- | --- | --- | --- |
| Never | 11.6 / 29.4 | 11.4 / 22.2 | 11.7 / 24.0 |
| Once, to another shard | 6.6 / 14.4 | 11.6 / 15.9 | 11.5 / 17.4 |
| Four times, and back to its first shard | 6.1 / 12.5 | 6.1 / 10.3 | 9.2 / 14.1 |

The cost to commands that follow nothing was not measured. They get a few tests of a flag or a null reference, and each join across shards skips over its inheritance once more.

**Found by tests.** `Event.keep_alone` was first a member of the payload, which is written before fields with lower numbers. The node stopped as soon as the event also had an `application`. The simulation's
commands had no sender, and now have one. Its responses also spelled error codes in upper case, which a planted bug showed: the new rule on `call_superseded` could not fire there.

**Found while writing it.** A walk that yields must not name a call that is still in flight, because the next owner can give that id to another call. A join that is waiting for its vote
must resolve its address again if its own call closes. An error after a hop must name only the address, or it would show another tenant that the lineage lives.

**`update_leg`.** Clearing `keep_alone` advances the call's `connected_through_micros`. Otherwise a peer's delayed hangup would end the leg's bill at a time when it was still kept.

**Left open.** J7 and cluster-4 remain for a client that changes its address and does not follow.
