# A trunk instance that is cut off can count as exited

Open, and seen once, in run 10 of [the audit of 0.4.0](../decisions/audit-of-0.4.0.md). It has no test.

All packets between a running instance and the nodes were dropped for 26 s, with a `trunk_timeout` of 20 s. After 12 s, the switch nodes began to log that it
"has exited without a drain", and ended 73 legs with `trunk_lost`. At least 31 of those estimates were never corrected. No leg ended early in the run's six other cuts of that length.

Four nodes closed the instance's connection after 5 s, for lack of pings. The two others had just restarted after a drain, on starved CPUs, and closed it after 8 to 11 s.
The first legs ended about 2 s after that. The unverified guess is that one of those two took its own timeout for a close by the instance.
`Instance.recordDisconnection` does not know which side closed. It infers an exit from a small `linkInactiveMicros`, which may lag on a starved node, and `relayHeartbeats` passes that exit to every other node.

```sh
npm run faults --workspace tools/audit -- --output /tmp/audit-6 --faults drain_site --rounds 8 --overlapping-faults time_out_trunk
```

That command has the same two faults, and has not been tried.
