# A trunk's restart made owners encode all directives at once

- **Found by** an independent test of call control (a model).
- **Symptom:** all switch nodes ran out of memory when the trunk of 1,800 large calls restarted.
- **Cause:** each leg's directive has a copy of the call's playbacks. All were encoded in one task and kept until acknowledged.
- **Fix:** a node sends each trunk at most 4 MiB of repeated directives a tick, and only while the link is writable. The other legs wait in
  a queue, and are encoded when they are sent. Takeovers and resends use the same queue.
- **Cost:** a node repeats at most 40 MiB of directives a second to one trunk.
- **Test:** `HeapTest.repeatsAllDirectivesToRestartedTrunkWithoutHoldingThem`.
