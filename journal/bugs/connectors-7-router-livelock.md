# Under steady arrivals, the router offered no call

- **Found by:** an independent test of the connectors (a model).
- **Symptom:** No offer in 30 s, with idle agents.
- **Cause:** It read each changed call in turn before any offer, and calls changed faster than that.
- **Fix:** It derives the calls from their events (`live-calls.ts`), reads a call only to offer or dequeue it, and does that concurrently. Its first offer still waited for one history search per agent, which is 32 rounds for 1,000 agents. It now routes while it reads, and each batch of 32 agents gets calls once it is read.
- **Cost:** If the searches take longer than the first rest period of 2 s, the idle order holds only among the agents that are read.
- **Test:** `queue-router.test.ts`: "offers calls while callers arrive faster than it can read calls" and "offers a call before it has read the history of all 1,000 agents".
