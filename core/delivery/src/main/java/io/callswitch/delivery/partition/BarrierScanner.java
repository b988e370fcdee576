package io.callswitch.delivery.partition;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.fanout.PageScanner;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCalls;
import io.callswitch.feed.Subscription;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Barriers} of one causal subscription for its streams on one loop. It reads the feed ahead of them, from the lowest cursor.
 * Every gateway derives the same barriers from its own replica, so the streams of one subscription exchange no messages.
 */
final class BarrierScanner implements PageScanner {
    /** The limit on tracked calls and dependencies, as a multiple of {@link DeliverySettings#pauseAckedOffsets}. */
    private static final int ENTRY_LIMIT_FACTOR = 12;

    private final DeliveryLoop loop;
    private final String application;

    private final Set<PartitionGate> gates = new LinkedHashSet<>();

    private @Nullable EventMatcher matcher;
    private Subscription subscription;
    private Barriers barriers;
    private long position;

    /** Whether {@link #barriers} follows {@link LiveJoins}, and so no longer knows each call's last event. */
    private boolean usesLiveJoins;

    /** False only while the scanner has a matcher and no group holds it. */
    private boolean reading = true;

    BarrierScanner(DeliveryLoop loop, Subscription subscription) {
        this.loop = loop;
        application = subscription.key().application();
        position = subscription.ackedOffset();
        this.subscription = subscription;
        barriers = createBarriers(loop, subscription);
        loop.getContext()
                .feedClient()
                .createMatcher(
                        application,
                        subscription.filter(),
                        position,
                        created -> {
                            matcher = created;
                            loop.getFanOut().addScanner(this);
                        },
                        this::onReadFailed);
    }

    void addGate(PartitionGate gate) {
        gates.add(gate);
    }

    /** Returns whether {@code gate} was the last one. */
    boolean removeGate(PartitionGate gate) {
        return gates.remove(gate) && gates.isEmpty();
    }

    /** Returns whether a seek has moved a partition back, to events whose dependencies this scanner has dropped. */
    boolean isOutdatedBy(Subscription current) {
        return IntStream.range(0, current.partitions().size())
                .anyMatch(index -> current.partitions().get(index).ackedOffset()
                        < subscription.partitions().get(index).ackedOffset());
    }

    /** Moves the gates to a new scanner. With no gate, this one stops reading. */
    BarrierScanner createSuccessor(Subscription current) {
        var successor = new BarrierScanner(loop, current);
        successor.gates.addAll(gates);
        gates.clear();
        return successor;
    }

    void updateCursors(Subscription subscription) {
        this.subscription = subscription;
        barriers.updateCursors(subscription, loop.getScheduler().getMonotonicMicros());
        updateGates();
        resumeReading();
    }

    /** Scans a page of a fan-out before it is sent, unless the scanner is behind. {@code successions} are the page's result in {@code joins}. */
    void scanLivePage(EventPage page, LiveJoins joins, List<LiveJoins.Succession> successions) {
        while (!reading && !barriers.isFull() && page.containsOffset(position + 1)) {
            usesLiveJoins |= Objects.requireNonNull(matcher).matchesWholeTenant()
                    && subscription.ackedOffset() >= joins.getStartOffset()
                    && position + 1 == page.getFirstOffset();
            if (usesLiveJoins) {
                for (LiveJoins.Succession succession : successions) {
                    if (Tenants.canAccess(subscription.filter().getTenant(), succession.tenant())) {
                        barriers.addLiveSuccession(succession);
                    }
                }
                position = page.getLastOffset();
            } else {
                readPage(page);
            }
        }
        updateGates();
    }

    /** Reads stored events if the scanner has missed a fan-out. */
    void resumeReading() {
        if (!reading && needsStoredPage()) {
            if (usesLiveJoins) {
                usesLiveJoins = false;
                position = subscription.ackedOffset();
                barriers = createBarriers(loop, subscription);
            }
            reading = true;
            loop.getFanOut().addScanner(this);
        }
    }

    @Override
    public String getApplication() {
        return application;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public boolean continueReading() {
        reading = needsStoredPage();
        return reading;
    }

    /** Reads through the next event that closes a call, or else to the end of the page. */
    @Override
    public void readPage(EventPage page) {
        PageCalls calls = page.getCalls();
        int lastIndex = (int) (position + 1 - page.getFirstOffset());
        while (lastIndex < page.getEventCount() - 1 && calls.findSuccession(lastIndex) == null) {
            lastIndex++;
        }
        long lastOffset = page.getFirstOffset() + lastIndex;
        LongList matches = scanMatches(page, lastOffset);
        PageCalls.Succession succession = position == lastOffset ? calls.findSuccession(lastIndex) : null;
        for (int index = 0; index < matches.size(); index++) {
            long offset = matches.getLong(index);
            long callKey = calls.getCallKey((int) (offset - page.getFirstOffset()));
            if (offset == lastOffset
                    && succession != null
                    && succession.targetKeys().contains(callKey)) {
                barriers.addSuccession(succession);
                succession = null;
            }
            barriers.addMatch(callKey, offset);
        }
        if (succession != null) {
            barriers.addSuccession(succession);
        }
    }

    @Override
    public void finishTurn() {
        updateGates();
    }

    /** If the cause is permanent, the consumers' next connections are refused with it. */
    @Override
    public void onReadFailed(Problem problem) {
        var temporary = new Problem(ErrorCode.UNAVAILABLE, problem.detail());
        List.copyOf(gates).forEach(gate -> gate.getStream().closeWithProblem(temporary));
    }

    /** Moves {@link #position} toward {@code lastOffset}, and returns the matching offsets that it has passed. */
    private LongList scanMatches(EventPage page, long lastOffset) {
        EventMatcher filter = Objects.requireNonNull(matcher);
        LongList matches = new LongArrayList();
        if (filter.matchesWholeTenant()
                && page.getCalls().isVisibleTo(filter.getFilter().getTenant())) {
            while (position < lastOffset) {
                matches.add(++position);
            }
        } else {
            position = page.scanEvents(
                    position, lastOffset, filter, Partition.ALL, event -> matches.add(event.getOffset()));
            if (filter.hasClosedCalls()) {
                filter.forgetClosedCalls();
            }
        }
        return matches;
    }

    private static Barriers createBarriers(DeliveryLoop loop, Subscription subscription) {
        var barriers = new Barriers(
                subscription.partitioning(),
                ENTRY_LIMIT_FACTOR * loop.getContext().settings().pauseAckedOffsets());
        barriers.updateCursors(subscription, loop.getScheduler().getMonotonicMicros());
        return barriers;
    }

    private boolean needsStoredPage() {
        return !gates.isEmpty()
                && !barriers.isFull()
                && position < loop.getFanOut().getOffset();
    }

    private void updateGates() {
        gates.forEach(gate -> gate.setBarriers(barriers, position));
    }
}
