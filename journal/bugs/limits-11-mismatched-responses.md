# A request got another's response, and a refused POST got 200

**Found by:** an independent test of limits and security (a model).

**Symptom:** The response to a pipelined preflight or expectation overtook that of an earlier command. A command over its quota
got 200 if it accepted `text/event-stream`.

**Cause:** The first is the cause of limits-7. For the second, the refusal with status 200 that an `EventSource` needs was applied
to every route.

**Fix:** All responses share one queue, and only the routes of `Router.addStreamRoute` refuse with 200.

**Cost:** None.

**Test:** `HttpServerTest.answersAPreflightOrExpectationAfterTheEarlierRequest` and
`refusesOtherRoutesWithAnErrorStatusWhateverTheyAccept`.
