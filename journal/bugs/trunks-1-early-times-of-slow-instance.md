# A slow new instance dated its signals too early

A trunk process that ran only briefly in its first seconds produced exact bills whose `answered_at` was up to 9.8 s before the dial. It derived the
cluster's time from the times in the nodes' messages, which are lower bounds, and all of its first messages had waited in the socket. The phone's record had the same
error, so the checkers saw nothing, or a "missed answer". An independent test found it with a wall-clock log inside the simulator.

Each node now answers a heartbeat with its time at the receipt, which is an upper bound. The lower bound counts once the two are within 200 ms, and until then
the wall clock chooses between them.

The first fix kept the lower bound while there was no upper one, and the same test still found 16 early bills in one of three restarts. Without an upper bound, as with nodes
of 0.3.0, the wall clock now counts if it is ahead by up to 30 s.

Test: `InstanceScenariosTest.datesSignalsOfNewInstanceThatReadsItsFirstMessagesLate`.
