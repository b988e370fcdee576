package io.callswitch.checker;

/** Why an observation could not be judged. */
public enum UnverifiedCause {
    /** A consumer was further from the recorded events than {@link CheckerSettings#hashWindow}. */
    HASH_WINDOW,
    /** A filtered stream or a call's acknowledgment reached further back than {@link CheckerSettings#replayWindow}. */
    REPLAY_WINDOW,
    /** A consumer got an event that no unfiltered consumer had received. */
    BEYOND_HEAD,
    /** A response arrived after {@link CheckerSettings#finishedIdWindow}. */
    FINISHED_ID_WINDOW,
    /** A phone's record arrived after {@link CheckerSettings#phoneWindow}, or its leg is older than the history. */
    PHONE_WINDOW,
    /** An estimate has no correction, which the exit of an instance that had a leg of its call, a target that failed after a peer's hangup, or more estimates than a shard remembers may explain. */
    UNCORRECTED_ESTIMATE
}
