# A trunk masks digits after the masking has ended

- **Found by** an independent test of signals and trunks (a model).
- **Symptom:** during a cut, a plain gather collected `X`.
- **Cause:** the trunk masks by its last directive.
- **Open:** leaving the masking to the switch would send card numbers in clear, and save them if the trunk's clock is ahead. No code was tried.
- **Expected failure:** `BillingScenariosTest.savesKeyThatFollowsTerminatorDuringCut`.
