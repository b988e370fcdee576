# A BYE during a handoff gets 481, and its time is lost

- **Steps:** Run two SIP instances, and 20 two-leg calls a second that last 5 to 11 s. Send new calls to one instance, and SIGTERM to the other. Restart it, and repeat that for the first, just after killing a switch node.
- **Result:** On a machine with no spare CPU, 28 of 303 and 30 of 283 moved legs' BYEs got 481. Of those, 7 and 5 had exact bills that ended over 1 s after the BYE; the examined ones by up to 1.4 s. Promise 8 allows 1 s.
- **Cause:** The old instance had dropped the dialog, and the endpoint had no other `Contact` yet. The leg ended when the new instance's re-INVITE got 481.
- **Fix:** The old instance answers the BYE, takes the leg back under an epoch above that of any receiver, and signals the hangup with the BYE's time (`FormerDialogs`). After a 481, the new one waits 500 ms for that, and
  then dates the hangup at its adoption. A longer wait was rejected, because a peer's hangup in it would lengthen the bill. `sip.test.ts` has the test.
