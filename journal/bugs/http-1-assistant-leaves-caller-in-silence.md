# The assistant left callers in silence

- **Found by:** an independent test of the examples (a model), as http-1 and http-2.
- **How it showed:** No command followed a gather that had started in another queue or during a conversation (http-1). A call that entered the queue after its answer got no menu (http-2).
- **Cause:** The fix of [apps-4](apps-4-assistant-misroutes-callers.md) ignored such a gather's end, instead of only its digits. Only `leg.answered` started the menu.
- **Fix:** The end of such a gather plays the menu. So does an answered caller's entry into the queue, unless a gather or playback is running.
  The first version overlooked playbacks, and played a second menu to a call that was enqueued during the first.
- **Cost:** None was seen.
- **Test:** "plays the menu once to an answered caller who enters the queue, or whose gather does not count", in `assistant.test.ts`.
