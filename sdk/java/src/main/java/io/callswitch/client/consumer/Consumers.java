package io.callswitch.client.consumer;

import io.callswitch.client.model.Filter;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.RetryPolicy;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The consumers of one client; internal to the SDK. A stream is idle if its filter matches nothing or its gateway is paused, so one
 * liveness probe for each idle gateway distinguishes the cases for all of its streams.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Timers are never cancelled, and a probe cannot fail.
public final class Consumers {
    private static final Duration SITE_CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A site whose links flap must not get its streams back in each interval in which it is connected. */
    private static final int SITE_CHECKS_PER_RETURN = 5;

    /** The first check opens a connection, which waits behind a storm of streams. Its delay says nothing about those that are open. */
    private static final int FIRST_ANSWER_CHECK_COUNT = 10;

    /** Probes of all other gateways would give each of them a connection from every client, just when one is slow. */
    private static final int MAX_COMPARED_GATEWAY_COUNT = 4;

    private final EventLoopGroup loops;
    private final Requests requests;
    private final EndpointGroup gateways;
    private final RetryPolicy policy;
    private final ExecutorService handlerExecutor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("callswitch-handler", true));
    private final Set<EventConsumer> running = ConcurrentHashMap.newKeySet();

    /** The gateways in this client's own random order, of which it compares the first ones. */
    private final List<Endpoint> shuffledGateways;

    private boolean monitoring;

    /** The first check moves the streams that connected before the sites were known. */
    private int remainingSiteCheckCount = 1;

    private volatile boolean closed;

    public Consumers(EventLoopGroup loops, Requests requests, EndpointGroup gateways, RetryPolicy policy) {
        this.loops = loops;
        this.requests = requests;
        this.gateways = gateways;
        this.policy = policy;
        shuffledGateways = new ArrayList<>(gateways.endpoints());
        Collections.shuffle(shuffledGateways);
    }

    public ConsumerBuilder createBuilder(@Nullable String subscriptionName, Filter filter) {
        return new ConsumerBuilder(this, subscriptionName, filter, handlerExecutor);
    }

    /** Stops every consumer. The result completes normally once they have all stopped. */
    public synchronized CompletableFuture<?> stopAll() {
        closed = true;
        var completions = running.stream().map(EventConsumer::stop).toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(completions).handle((ignored, failure) -> handlerExecutor.shutdownNow());
    }

    synchronized EventConsumer startConsumer(ConsumerOptions options) {
        if (closed) {
            throw new IllegalStateException("The client is closed");
        }
        var consumer = new EventConsumer(
                loops, new GatewayAccess(requests, selectGateways(options.preferredGateway()), policy), options);
        running.add(consumer);
        consumer.getCompletion().whenComplete((offset, failure) -> running.remove(consumer));
        consumer.start();
        if (!monitoring && gateways.endpoints().size() > 1) {
            monitoring = true;
            gateways.endpoints().forEach(gateway -> scheduleDelayCheck(gateway, FIRST_ANSWER_CHECK_COUNT));
            gateways.endpoints().forEach(this::restartLivenessChecks);
            scheduleSiteCheck(policy.hedgeDelay());
        }
        return consumer;
    }

    private EndpointGroup selectGateways(@Nullable URI preferredUrl) {
        if (preferredUrl == null) {
            return gateways;
        }
        int index = gateways.endpoints().stream().map(Endpoint::getUrl).toList().indexOf(preferredUrl);
        if (index < 0) {
            throw new IllegalArgumentException(
                    "preferredGateway " + preferredUrl + " is not one of " + gateways.endpoints());
        }
        return new EndpointGroup(gateways.endpoints(), () -> index);
    }

    private boolean isInUse(Endpoint gateway) {
        return running.stream().anyMatch(consumer -> consumer.usesGateway(gateway));
    }

    private void scheduleSiteCheck(Duration delay) {
        if (!closed) {
            requests.getEventLoop().schedule(this::returnToSite, delay.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    /** Moves the streams from remote gateways once those of the client's site have taken streams for a while. */
    private void returnToSite() {
        scheduleSiteCheck(SITE_CHECK_INTERVAL);
        List<Endpoint> remoteGateways = gateways.endpoints().stream()
                .filter(gateway -> gateway.isRemote() && isInUse(gateway))
                .toList();
        Endpoint target = gateways.selectEndpoint(null);
        if (remoteGateways.isEmpty() || target.isRemote() || !target.isPreferred()) {
            remainingSiteCheckCount = SITE_CHECKS_PER_RETURN;
            return;
        }
        requests.probeServing(target, policy.hedgeDelay()).thenAccept(serving -> {
            remainingSiteCheckCount = serving ? remainingSiteCheckCount - 1 : SITE_CHECKS_PER_RETURN;
            if (remainingSiteCheckCount == 0) {
                remainingSiteCheckCount = SITE_CHECKS_PER_RETURN;
                remoteGateways.forEach(gateway -> running.forEach(consumer -> consumer.returnFrom(gateway)));
            }
        });
    }

    private void scheduleDelayCheck(Endpoint gateway, int toleratedTimeoutCount) {
        if (!closed) {
            requests.getEventLoop()
                    .schedule(
                            () -> checkDelay(gateway, toleratedTimeoutCount),
                            gateway.adjustProbeInterval(policy.hedgeDelay().toNanos()),
                            TimeUnit.NANOSECONDS);
        }
    }

    /** A congested link delays or loses the message with which a degraded gateway closes a stream, while old events still arrive. */
    private void checkDelay(Endpoint gateway, int toleratedTimeoutCount) {
        if (!isInUse(gateway)) {
            scheduleDelayCheck(gateway, FIRST_ANSWER_CHECK_COUNT);
            return;
        }
        requests.fetchOnce(
                gateway, "/healthz", policy.hedgeDelay().multipliedBy(3).dividedBy(2), body -> {
                    if (body.path("degraded").asBoolean(false)) {
                        leaveIfOthersAreFast(gateway, policy.hedgeDelay());
                    } else if (body.isMissingNode() && toleratedTimeoutCount == 0) {
                        leaveIfOthersAreFast(gateway, policy.hedgeDelay().dividedBy(4));
                    }
                    scheduleDelayCheck(gateway, body.isMissingNode() ? Math.max(0, toleratedTimeoutCount - 1) : 0);
                });
    }

    /** Unless most compared gateways answer within {@code timeout}, the cluster or this client is overloaded. */
    private void leaveIfOthersAreFast(Endpoint gateway, Duration timeout) {
        probeOtherGateways(gateway, timeout, countComparedGateways() / 2 + 1, () -> {
            gateway.setDegraded(true);
            running.forEach(consumer -> consumer.failOverFrom(gateway));
        });
    }

    private int countComparedGateways() {
        return Math.min(gateways.endpoints().size() - 1, MAX_COMPARED_GATEWAY_COUNT);
    }

    /** Runs {@code onAnswered} if {@code minAnswerCount} of the compared gateways other than {@code gateway} answer within {@code timeout}, and are not saturated. */
    private void probeOtherGateways(Endpoint gateway, Duration timeout, int minAnswerCount, Runnable onAnswered) {
        var missingAnswerCount = new AtomicInteger(minAnswerCount);
        shuffledGateways.stream()
                .filter(other -> !other.equals(gateway))
                .sorted(Comparator.comparing(other -> !other.isHealthy() || other.isRemote()))
                .limit(MAX_COMPARED_GATEWAY_COUNT)
                .forEach(other -> requests.fetchOnce(other, "/healthz", timeout, body -> {
                    if (!body.isMissingNode()
                            && !body.path("saturated").asBoolean(false)
                            && missingAnswerCount.decrementAndGet() == 0) {
                        onAnswered.run();
                    }
                }));
    }

    private void restartLivenessChecks(Endpoint gateway) {
        long nowNanos = System.nanoTime();
        scheduleLivenessCheck(gateway, nowNanos, nowNanos);
    }

    /** A short silence starts a probe, but an idle gateway gets only one in half of the failover timeout, or in the delay that it requests. */
    private void scheduleLivenessCheck(Endpoint gateway, long startNanos, long lastProbeNanos) {
        if (!closed) {
            long nowNanos = System.nanoTime();
            long timeoutNanos = policy.hedgeDelay().toNanos();
            long delayNanos = Math.max(
                    startNanos - nowNanos + timeoutNanos / 8,
                    lastProbeNanos - nowNanos + gateway.adjustProbeInterval(timeoutNanos / 2));
            requests.getEventLoop()
                    .schedule(
                            () -> checkLiveness(gateway, startNanos, lastProbeNanos), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void checkLiveness(Endpoint gateway, long startNanos, long lastProbeNanos) {
        if (gateway.hasProgressedSince(startNanos)) {
            scheduleLivenessCheck(gateway, gateway.getLastProgressNanos(), lastProbeNanos);
            return;
        }
        if (!isInUse(gateway)) {
            restartLivenessChecks(gateway);
            return;
        }
        Duration probeTimeout = policy.hedgeDelay().multipliedBy(3).dividedBy(4);
        CompletableFuture<Boolean> probe = requests.probeLiveness(gateway, probeTimeout);
        probe.thenRun(() -> restartLivenessChecks(gateway));
        requests.getEventLoop()
                .schedule(
                        () -> leaveIfOnlyItIsSilent(gateway, probe, probeTimeout, startNanos),
                        probeTimeout.toNanos() / 2,
                        TimeUnit.NANOSECONDS);
    }

    /**
     * Unless half of the compared gateways answer in the time in which {@code gateway} does not, all are overloaded, and new connections
     * would only add to that. Their probes overlap the second half of its {@code probe}, so they do not delay a failover.
     */
    private void leaveIfOnlyItIsSilent(
            Endpoint gateway, CompletableFuture<Boolean> probe, Duration timeout, long startNanos) {
        if (closed || probe.getNow(false) || gateway.hasProgressedSince(startNanos)) {
            return;
        }
        probeOtherGateways(
                gateway,
                timeout,
                (countComparedGateways() + 1) / 2,
                () -> probe.thenAccept(alive -> {
                    if (!alive && !closed && !gateway.hasProgressedSince(startNanos)) {
                        requests.reportFailure(gateway, startNanos);
                        running.forEach(consumer -> consumer.failOverFrom(gateway));
                    }
                }));
    }
}
