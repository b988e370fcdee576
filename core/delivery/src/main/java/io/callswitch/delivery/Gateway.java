package io.callswitch.delivery;

import io.callswitch.delivery.balance.StreamBalancer;
import io.callswitch.delivery.fanout.EventDispatcher;
import io.callswitch.delivery.fanout.FanOut;
import io.callswitch.delivery.page.RecentPages;
import io.callswitch.delivery.query.CallQueries;
import io.callswitch.delivery.stream.StreamRegistry;
import io.callswitch.delivery.subscription.UnmatchedRangeTable;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Scheduler;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Serves consumers from the local replica of the feed. The core thread only hands encoded events to the {@link
 * DeliveryLoop}s, which render, match and send them.
 */
public final class Gateway {
    private static final int STREAM_TO_LAGGING_RATIO = 10;

    private final Scheduler core;
    private final Feed feed;
    private final StreamRegistry registry;
    private final List<DeliveryLoop> loops;
    private final CallQueries queries;
    private final DeliveryMetrics metrics;
    private volatile boolean warmingUp;

    /**
     * Must be called on the core thread. Each of {@code schedulers} gets one {@link DeliveryLoop}.
     *
     * @param nodeClocks returns the time that the node with an id would put in an event now, on any thread
     * @param hasTenants returns whether a tenant other than the default one was ever created, on any thread
     */
    public Gateway(
            Environment environment,
            Feed feed,
            List<? extends Scheduler> schedulers,
            DeliverySettings settings,
            ToLongFunction<String> nodeClocks,
            BooleanSupplier hasTenants) {
        this.core = environment.scheduler();
        this.feed = feed;
        registry = new StreamRegistry(
                core, feed, environment.network().getFormats(), this::closeStreams, this::drainStreams);
        metrics = new DeliveryMetrics(environment.metrics(), nodeClocks);
        var limits = new GatewayLimits(schedulers.size());
        var unmatchedRanges = new UnmatchedRangeTable();
        var recentPages = new RecentPages(feed.getEndOffset(), settings.recentBytes());
        loops = schedulers.stream()
                .map(scheduler -> new LoopContext(
                        scheduler,
                        new FeedClient(feed, core, scheduler),
                        settings,
                        limits,
                        unmatchedRanges,
                        metrics,
                        hasTenants))
                .map(context -> new DeliveryLoop(context, registry, recentPages))
                .toList();
        queries = new CallQueries(core, feed, settings, metrics);
        feed.addListener(registry);
        feed.addListener(new EventDispatcher(core, feed, recentPages, loops, settings, metrics));
    }

    /**
     * From now on, moves streams to the other gateways of {@code cluster}. Must be called on the core thread.
     *
     * @param hasBetterGateways whether other gateways can take all streams while this one is degraded
     */
    public void startBalancer(Environment environment, ClusterView cluster, BooleanSupplier hasBetterGateways) {
        new StreamBalancer(environment, cluster, feed, registry, loops, () -> warmingUp, hasBetterGateways).start();
    }

    /** Returns whether this gateway is short of CPU time. May be called from any thread. */
    public boolean isSaturated() {
        return registry.isSaturated();
    }

    /** Returns whether many other gateways are short of CPU time. May be called from any thread. */
    public boolean arePeersSaturated() {
        return registry.arePeersSaturated();
    }

    /** While {@code warmingUp}, the other gateways move no stream to this one. May be called from any thread. */
    public void setWarmingUp(boolean warmingUp) {
        this.warmingUp = warmingUp;
    }

    public List<DeliveryLoop> getLoops() {
        return loops;
    }

    /** Returns the loop that runs on {@code scheduler}. */
    public DeliveryLoop getLoop(Scheduler scheduler) {
        for (DeliveryLoop loop : loops) {
            if (loop.getScheduler().equals(scheduler)) {
                return loop;
            }
        }
        throw new IllegalArgumentException(scheduler + " is not a delivery scheduler");
    }

    /** Returns the number of streams that are open or opening. May be called from any thread. */
    public int getStreamCount() {
        return metrics.openStreams.intValue();
    }

    /**
     * Returns an offset that is as far behind the end of the feed as this gateway has made its streams fall behind. A few lagging
     * streams do not count, so that one replay cannot move all the others away. Must be called on the core thread.
     */
    public long getDeliveredOffset() {
        long laggingCount = loops.stream()
                .mapToLong(loop -> loop.getFanOut().getLaggingStreamCount())
                .sum();
        boolean countsLaggingStreams = laggingCount * STREAM_TO_LAGGING_RATIO >= getStreamCount();
        long offset = feed.getEndOffset();
        for (DeliveryLoop loop : loops) {
            FanOut fanOut = loop.getFanOut();
            offset = Math.min(offset, fanOut.getSentOffset() - (countsLaggingStreams ? fanOut.getLagGrowth() : 0));
        }
        return offset;
    }

    /** Returns the ages of events when they reach this gateway, which its streams do not delay. */
    public LatencyHistogram getFeedLatency() {
        return metrics.feedLatency;
    }

    public CallQueries getQueries() {
        return queries;
    }

    /** Runs {@code operation} on the core thread. May be called from any thread. */
    public void callSubscriptions(Consumer<Subscriptions> operation) {
        core.execute(() -> operation.accept(feed.getSubscriptions()));
    }

    /**
     * Moves a cursor to the oldest retained event if {@code earliest}, and to the end of the feed otherwise. May be
     * called from any thread; {@code callback} runs on the core thread.
     */
    public void seekToBoundary(SubscriptionKey key, boolean earliest, Consumer<Result<Subscription>> callback) {
        core.execute(() -> feed.readEndOffset(result -> {
            switch (result) {
                case Result.Success<Long>(Long endOffset) ->
                    seekToRetainedOffset(key, earliest ? 0 : endOffset, callback);
                case Result.Failure<Long>(Problem problem) -> callback.accept(new Result.Failure<>(problem));
            }
        }));
    }

    /** Seeks to {@code minOffset} or the retention floor, whichever is higher, also if the floor rises before the seek is applied. */
    private void seekToRetainedOffset(SubscriptionKey key, long minOffset, Consumer<Result<Subscription>> callback) {
        long offset = Math.max(minOffset, feed.getFloorOffset());
        feed.getSubscriptions().seek(key, offset, result -> {
            if (result instanceof Result.Failure<Subscription>(Problem problem)
                    && problem.code() == ErrorCode.CURSOR_EXPIRED
                    && offset < feed.getFloorOffset()) {
                seekToRetainedOffset(key, minOffset, callback);
            } else {
                callback.accept(result);
            }
        });
    }

    /** While {@code draining}, closes every stream within a second and refuses new ones. Must be called on the core thread. */
    public void setDraining(boolean draining) {
        registry.setDraining(draining);
    }

    private void drainStreams(Problem problem) {
        loops.forEach(loop -> loop.getScheduler().execute(() -> loop.drainStreams(problem)));
    }

    private void closeStreams(Problem problem) {
        for (DeliveryLoop loop : loops) {
            loop.getScheduler().execute(() -> loop.closeStreams(problem));
        }
    }
}
