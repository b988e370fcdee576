package io.callswitch.calls;

/** A leg of the {@link ReferenceModel}. */
final class ReferenceLeg {
    String id;
    String firstCallId;
    ReferenceCall call;
    /** The type of the command that created the leg, or {@code split} once a split has moved it. */
    String origin;

    String state = "created";
    String role = "participant";
    boolean inbound;
    boolean agent;
    boolean keepAlone;
    boolean muted;
    int signalCount;
    boolean gathering;
    boolean masked;
    boolean everMasked;
    int missingDigitCount;
    long interDigitTimeoutMillis;
    long digitDeadlineMillis;
    long gatherDeadlineMillis;
    long ringDeadlineMillis;
    long setUpMillis;
    long signalMillis;
    long endMillis;

    boolean isAnswered() {
        return state.matches("answered|held");
    }

    boolean isAudible() {
        return role.matches("participant|barge");
    }
}
