# Over a slow link, a gateway never copied an event

**Found by:** an independent test of storage (a model).

**Symptom:** At 900 kB/s, a returning gateway saturated its link and had copied nothing after 90 s.

**Cause:** A chunk of 1 MiB had a fixed timeout of 1 s, and its late reply was discarded.

**Fix:** The timeout is three times the delay of the latest reply, also of a late one, between 1 and 60 s. A lost message does not raise it.

**Test:** `CopyWindowTest`.
