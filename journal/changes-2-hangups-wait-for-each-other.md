# Two delayed hangups from before a join wait for each other (open)

- **Found by:** an independent test of the fixes (a model).
- **Symptom:** After 3.5 s one was discarded, and billed as an estimated `peer_hangup` with the right `ended_at`.
- **Cause:** A peer's release moves to the join's time, so each hangup needs the other leg's signals through that time.
- **Open:** No fix was tried. The earlier hangup could apply without releasing a peer whose own hangup waits.
