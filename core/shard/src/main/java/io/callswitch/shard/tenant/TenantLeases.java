package io.callswitch.shard.tenant;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.runtime.TokenBucket;
import io.callswitch.shard.proto.LeaseUsage;
import io.callswitch.shard.proto.TenantGrant;
import io.callswitch.shard.proto.TenantUsage;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** What one node has used of one tenant's limits, and may still use. The node's loops share it. Thread-safe. Times are monotonic. */
final class TenantLeases {
    /** Live calls must not depend on the allocator, so an older grant delays no command or signal. */
    private static final long GRANT_LIFETIME_MICROS = 500_000;
    /** Commands always get this part of the event bytes, so that they can end the calls whose signals take the rest. */
    private static final double RESERVED_BYTE_FRACTION = 0.05;

    private final LongAdder eventBytes = new LongAdder();
    private final TokenBucket reservedBytes = new TokenBucket(/* capacity= */ 1, /* refillInterval= */ 1);
    private volatile Limits limits = new Limits(TenantRecord.getDefaultInstance());
    private TenantGrant grant = TenantGrant.getDefaultInstance();
    private long grantEndMicros = Long.MIN_VALUE;
    private long newCallCount;
    private long waitingCallCount;
    private long waitingSplitCount;
    // A split takes the lease of calls if that has room, and otherwise that of splits.
    private long callLeaseSplitCount;
    private long toleratedSplitCount;
    /** The admitted calls that no loop's count of live calls has yet. */
    private long startingCallCount;
    // These are estimates of the actions' events.
    private long waitingBytes;
    private long runningBytes;
    // A total less its value here is about the use of two ticks.
    private long laggedNewCallCount;
    private long laggedEventBytes;
    /** A further report would get no more until the next tick. */
    private boolean leaseIsShort;

    private record Limits(TenantRecord values, Problem callRefusal, Problem rateRefusal, Problem byteRefusal) {
        Limits(TenantRecord values) {
            this(
                    values,
                    createRefusal(values, "max_calls", values.getMaxCalls()),
                    createRefusal(values, "max_calls_per_second", values.getMaxCallsPerSecond()),
                    createRefusal(values, "max_event_bytes_per_second", values.getMaxEventBytesPerSecond()));
        }

        private static Problem createRefusal(TenantRecord tenant, String limitName, long value) {
            return Problem.createOverload(
                    "Tenant " + Tenants.formatId(tenant.getId()) + " is at its " + limitName + " of " + value + ".");
        }
    }

    synchronized void setLimits(TenantRecord values, int nodeCount, long nowMicros) {
        if (!values.equals(limits.values())) {
            limits = new Limits(values);
        }
        double rate = values.getMaxEventBytesPerSecond() * RESERVED_BYTE_FRACTION / nodeCount;
        reservedBytes.setRate(rate / 1e6, 1 + rate, nowMicros);
    }

    boolean hasLimit() {
        TenantRecord values = limits.values();
        return values.hasMaxCalls() || values.hasMaxCallsPerSecond() || values.hasMaxEventBytesPerSecond();
    }

    boolean hasByteLimit() {
        return limits.values().hasMaxEventBytesPerSecond();
    }

    /** Returns the limit that a new call must wait for, or null. */
    synchronized @Nullable Problem checkCreation(long nowMicros) {
        TenantRecord values = limits.values();
        if (values.hasMaxCalls() && !hasCallLease()) {
            return limits.callRefusal();
        }
        if (values.hasMaxCallsPerSecond() && newCallCount >= grant.getNewCallCeiling()) {
            return limits.rateRefusal();
        }
        return grant.getReservesEventBytes() || lacksBytes(nowMicros) ? limits.byteRefusal() : null;
    }

    boolean hasCallLimit() {
        return limits.values().hasMaxCalls();
    }

    /** Counts a split as a starting call, or returns its refusal. */
    synchronized @Nullable Problem startSplit() {
        if (hasCallLease()) {
            callLeaseSplitCount++;
        } else if (hasSplitLease() || !grant.getRefusesSplits()) {
            toleratedSplitCount++;
        } else {
            return limits.callRefusal();
        }
        startingCallCount++;
        return null;
    }

    /** Returns the limit that a command or signal must wait for, or null. */
    synchronized @Nullable Problem checkAction(long nowMicros) {
        if (lacksSplitLease(nowMicros)) {
            return limits.callRefusal();
        }
        return lacksBytes(nowMicros) && reservedBytes.countTokens(nowMicros) <= 0 ? limits.byteRefusal() : null;
    }

    /** Returns whether a report would get the waiting requests a higher lease. */
    synchronized boolean needsReport(long nowMicros) {
        return (!leaseIsShort && hasBlockedRequest(nowMicros)) || lacksSplitLease(nowMicros);
    }

    synchronized void addWaiting(int callCount, int splitCount, long bytes) {
        waitingSplitCount += splitCount;
        waitingCallCount += callCount;
        waitingBytes += bytes;
    }

    synchronized void addRunning(int callCount, long bytes, long nowMicros) {
        if (lacksBytes(nowMicros)) {
            reservedBytes.takeTokens((double) bytes, nowMicros);
        }
        newCallCount += callCount;
        startingCallCount += callCount;
        runningBytes += bytes;
    }

    synchronized void removeRunning(int callCount, long bytes) {
        startingCallCount -= callCount;
        runningBytes -= bytes;
    }

    void countEventBytes(long bytes) {
        eventBytes.add(bytes);
    }

    long getEventBytes() {
        return eventBytes.sum();
    }

    synchronized long getNewCallCount() {
        return newCallCount;
    }

    synchronized void endTick() {
        laggedNewCallCount += Math.ceilDiv(newCallCount - laggedNewCallCount, 3);
        laggedEventBytes += Math.ceilDiv(getEventBytes() - laggedEventBytes, 3);
    }

    synchronized TenantUsage.Builder createUsage() {
        LeaseUsage.Builder calls = LeaseUsage.newBuilder()
                .setTotal(newCallCount)
                .setWaiting(waitingCallCount)
                .setRecent(newCallCount - laggedNewCallCount);
        long totalBytes = getEventBytes();
        return TenantUsage.newBuilder()
                .setLimits(limits.values())
                .setStartingCallCount(startingCallCount)
                .setNewCalls(calls.setCeiling(grant.getNewCallCeiling()).build())
                .setCalls(calls.setTotal(newCallCount + callLeaseSplitCount)
                        .setWaiting(waitingCallCount + waitingSplitCount)
                        .setCeiling(grant.getCallCeiling()))
                .setSplits(LeaseUsage.newBuilder()
                        .setTotal(toleratedSplitCount)
                        .setWaiting(waitingSplitCount)
                        .setCeiling(grant.getSplitCeiling()))
                .setEventBytes(LeaseUsage.newBuilder()
                        .setTotal(totalBytes)
                        .setWaiting(waitingBytes + runningBytes)
                        .setRecent(totalBytes - laggedEventBytes)
                        .setCeiling(grant.getEventByteCeiling()));
    }

    synchronized void applyGrant(TenantGrant newGrant, long nowMicros) {
        grant = newGrant;
        grantEndMicros = nowMicros + GRANT_LIFETIME_MICROS;
        leaseIsShort = hasBlockedRequest(nowMicros);
    }

    private boolean hasBlockedRequest(long nowMicros) {
        return (waitingCallCount > 0 && checkCreation(nowMicros) != null)
                || (waitingBytes > 0 && lacksBytes(nowMicros));
    }

    private boolean hasCallLease() {
        return newCallCount + callLeaseSplitCount < grant.getCallCeiling();
    }

    private boolean hasSplitLease() {
        return toleratedSplitCount < grant.getSplitCeiling();
    }

    /** Returns whether a split waits for a grant that will either lease or refuse it. */
    private boolean lacksSplitLease(long nowMicros) {
        return waitingSplitCount > 0
                && hasCallLimit()
                && nowMicros < grantEndMicros
                && !grant.getRefusesSplits()
                && !hasCallLease()
                && !hasSplitLease();
    }

    private boolean lacksBytes(long nowMicros) {
        return hasByteLimit()
                && nowMicros < grantEndMicros
                && getEventBytes() + runningBytes >= grant.getEventByteCeiling();
    }
}
