# The timers of large calls block each owner in turn (open)

- **Found by:** an independent test of limits (a model).
- **Cause:** `CallTimers.fireDueTimers` ends all due calls in one task, with no bound on time.
- **Open:** The budget of [calls-17](calls-17-state-copies-in-flight.md) may bound it now. That was not checked.
