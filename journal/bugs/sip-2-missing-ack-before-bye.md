# The 200 of a re-INVITE gets no ACK if a BYE follows

- **Steps:** Connect an inbound and a dialed SIP leg. The dialed endpoint sends BYE, and the application answers its `leg.hangup` with `hangup` at once.
- **Result:** The caller gets a re-INVITE that silences it, and then a BYE. In 19 of about 135 such calls (with 5% packet loss) and 40 of about 310 (with none), its 200 got no ACK, and it repeated that for 32 s.
  RFC 3261, section 13.2.2.4, requires an ACK for each 2xx. No bill was wrong.
- **Cause:** The dialog was closed before the 200 arrived.
- **Fix:** `FormerDialogs` keeps it for 32 s. A stateless ACK was rejected, because it would also confirm an abandoned initial INVITE. `sip.test.ts` has the test.
