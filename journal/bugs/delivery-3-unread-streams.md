# Unread streams exhaust direct memory

- **Found by:** an independent test of delivery (a model).
- **Symptom:** About 8,100 unread streams of one application crashed a gateway with a heap of 4 GiB.
- **Cause:** Output was bounded for each socket, but not in sum.
- **Fix:** `UnreadEvents` charges each buffer that a socket has not accepted. Above its share, an application's connections with the oldest buffers are reset. A buffer that streams share counts for each.
- **Test:** `UnreadEventsTest`.
