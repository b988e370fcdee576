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

**Found while writing it.** A walk that yields must not name a call that is still in flight, because the next owner can give that id to another call. A join that is waiting for its vote
must resolve its address again if its own call closes. An error after a hop must name only the address, or it would show another tenant that the lineage lives.

**`update_leg`.** Clearing `keep_alone` advances the call's `connected_through_micros`. Otherwise a peer's delayed hangup would end the leg's bill at a time when it was still kept.

**Left open.** J7 and cluster-4 remain for a client that changes its address and does not follow.
