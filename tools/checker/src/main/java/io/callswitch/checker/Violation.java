package io.callswitch.checker;

/** One contradiction of a promise. {@code detail} names the ids and values. */
public record Violation(Rule rule, String detail) {
    @Override
    public String toString() {
        return rule + ": " + detail;
    }
}
