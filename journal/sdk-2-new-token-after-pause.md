# A resumed gateway answers 401 to a token that was created during its pause

- **Found by:** an independent test of the SDKs (a model).
- **Symptom:** Four or five of 12 consumers with a valid token ended with `unauthorized`.
- **Cause:** `TokenLoader` decides on a tick whether the node knows every token, from a status that dates from before the pause.
- **Fix:** None yet. One attempt answered 503 to an unknown token after 500 ms without a tick, until the node had applied the highest version that a majority of the controller's voters reported. It passed in simulation, but was not verified on a real cluster.
- **Test:** `StaleNodeTest`, as an expected failure.
