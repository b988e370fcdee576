package io.callswitch.feed;

/** Identifies a subscription. Each application has its own names. */
public record SubscriptionKey(String application, String name) {
    /** Returns the value that orders a list of subscriptions. */
    public String formatPosition() {
        return application + "/" + name;
    }
}
