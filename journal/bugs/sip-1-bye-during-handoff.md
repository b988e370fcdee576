# A BYE during a handoff gets 481, and its time is lost

- **Steps:** Run two SIP instances, and 20 two-leg calls a second that last 5 to 11 s. Send new calls to one instance, and SIGTERM to the other. Restart it, and repeat that for the first, just after killing a switch node.
- **Result:** On a machine with no spare CPU, 28 of 303 and 30 of 283 moved legs' BYEs got 481. Of those, 7 and 5 had exact bills that ended over 1 s after the BYE; the examined ones by up to 1.4 s. Promise 8 allows 1 s.
- **Likely cause, not confirmed in the code:** The old instance has dropped the dialog, and the endpoint has no other `Contact` yet. The leg ends when the new instance's re-INVITE gets 481, so the error grows with any delay of the owner.
- **State:** Open, with no regression test. The old instance could take the leg back, and signal the hangup with the BYE's time.
