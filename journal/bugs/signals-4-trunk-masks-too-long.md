# A trunk masked digits after the masking had ended

- **Found by:** an independent test of signals and trunks (a model).
- **How it showed:** During a cut, a plain gather collected `X`, and the keys were lost.
- **Cause:** The trunk masks by its last directive, and discarded the key.
- **Fix:** It keeps the key until the signal is confirmed. If the signal's [cluster time](cluster-3-wrong-clock-unmasked-keys.md) is after the masking, the owner asks for the key before it applies the signal. Sending every key was rejected, because card numbers would leave the trunk.
- **Cost:** One round trip for each such key. Needs format 3 and a trunk of 0.3.0.
- **Open:** Since [clocks-2](clocks-2-withheld-keys-saved-in-clear.md), a key outside a plain gather stays `X`, so the second test is an expected failure.
- **Test:** `MaskingScenariosTest.transmitsOnlyTheDigitsThatFollowMasking`, `BillingScenariosTest.savesKeyThatFollowsTerminatorDuringCut`

Since [signal-order](../decisions/signal-order.md), what remains is a limit that [the guarantees](../../docs/applications/guarantees.md#8-each-signal-once-one-hangup-a-leg) state.
