package io.callswitch.delivery.query;

import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionPage;
import io.callswitch.feed.Subscriptions;
import io.callswitch.runtime.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the subscriptions with the largest lag whose application or name contains a text. It reads one page in each task of the core thread. */
public final class SubscriptionSearch {
    private static final int PAGE_SIZE = 1000;

    /** Lets the feed's replication run between two pages. */
    private static final long PAGE_INTERVAL_MICROS = 1000;

    private final Scheduler core;
    private final Subscriptions subscriptions;
    private final Query query;
    private final Consumer<Matches> callback;
    private List<Subscription> largestMatches = List.of();
    private int matchCount;

    /** {@code owner} is an application, or null for all. */
    public record Query(@Nullable String owner, String text, int maxCount) {}

    /** The first of {@code matchCount} matches, largest lag first. */
    public record Matches(List<Subscription> subscriptions, int matchCount) {
        long countBytes() {
            return subscriptions.stream()
                    .mapToLong(subscription -> subscription.filter().getSerializedSize())
                    .sum();
        }
    }

    SubscriptionSearch(Scheduler core, Subscriptions subscriptions, Query query, Consumer<Matches> callback) {
        this.core = core;
        this.subscriptions = subscriptions;
        this.query = query;
        this.callback = callback;
    }

    void searchAfter(String position) {
        SubscriptionPage page = subscriptions.listLocal(query.owner(), position, PAGE_SIZE);
        String text = query.text().toLowerCase(Locale.ROOT);
        List<Subscription> matches = page.subscriptions().stream()
                .filter(subscription -> subscription
                        .key()
                        .formatPosition()
                        .toLowerCase(Locale.ROOT)
                        .contains(text))
                .toList();
        matchCount += matches.size();
        largestMatches = Stream.concat(largestMatches.stream(), matches.stream())
                .sorted(Comparator.comparingLong(Subscription::lagMicros)
                        .thenComparingLong(Subscription::lagEvents)
                        .reversed())
                .limit(query.maxCount())
                .toList();
        if (page.hasMore()) {
            core.schedule(
                    PAGE_INTERVAL_MICROS,
                    () -> searchAfter(page.subscriptions().getLast().key().formatPosition()));
        } else {
            callback.accept(new Matches(largestMatches, matchCount));
        }
    }
}
