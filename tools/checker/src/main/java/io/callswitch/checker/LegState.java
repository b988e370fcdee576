package io.callswitch.checker;

/** A leg's state as its events imply it. */
enum LegState {
    /** The leg is older than the history, and no event has set its state yet. */
    UNKNOWN,
    CREATED,
    RINGING,
    ANSWERED,
    HELD;

    /** Returns whether an event of {@code eventType} is known to be valid in this state. */
    boolean permitsEvent(String eventType) {
        return switch (eventType) {
            case "leg.ringing" -> this == CREATED;
            case "leg.answered" -> this == CREATED || this == RINGING;
            case "leg.held" -> this == ANSWERED;
            case "leg.unheld" -> this == HELD;
            default -> true;
        };
    }

    LegState applyEvent(String eventType) {
        return switch (eventType) {
            case "leg.ringing" -> RINGING;
            case "leg.answered", "leg.unheld" -> ANSWERED;
            case "leg.held" -> HELD;
            default -> this;
        };
    }
}
