# A browser's consumer took a recreated subscription

- **Found by:** an independent test of applications (a model), by reading.
- **Symptom:** A page with tickets for a subscription reconnected although the subscription had been deleted and created again. Over server-sent events, it could not reconnect to a gateway of 0.2.0.
- **Cause:** A browser's WebSocket cannot send `Callswitch-Resume-Epoch`, and the CORS policy of 0.2.0 does not allow that header.
- **Fix:** In a browser, the SDK sends the query parameter `resume_epoch`. After a 400 or 401 it omits the parameter until the next `ready`, because earlier releases refuse it.
- **Cost:** Two refused requests for each reconnect to an earlier release. A reconnect without the parameter can still take a recreated subscription.
- **Test:** "a reconnecting WebSocket does not take a recreated subscription" and "a subscription's consumer reconnects to a gateway of 0.2.0" in `browser.test.ts`.
