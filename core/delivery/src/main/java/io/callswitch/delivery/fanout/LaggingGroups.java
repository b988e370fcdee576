package io.callswitch.delivery.fanout;

import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.runtime.FairQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one loop that are behind its live group. None passes the next one: it merges with it. Equal shares would leave
 * many groups slower than the feed, so that none ever merged. Three policies therefore choose the group that reads, and share the time by the
 * {@link Priority} of their groups. A turn can exceed its budget by a whole step, so the next one goes to the policy with the least weighted time.
 */
final class LaggingGroups {
    /** A reader joins a group that has to pass at most this part of a step to reach it, at the usual size of an event. */
    private static final int STEP_BYTES_PER_NEARBY_EVENT = 512;

    private static final int MIN_DISTANCE_EVENTS = 256;
    private static final int GROUPS_RANKED_PER_MICROSECOND = 64;

    /** A group is minor if the sweep finishes this many times as many readers for each event that it scans. */
    private static final int MINOR_GROUP_RATIO = 8;
    /** Short lags go first until they have added this part of the sweep's distance to the work. */
    private static final int SWEEP_TO_SHORT_LAGS_RATIO = 4;

    /** The sweep has nearly all of the time until it reads this many times as fast as the feed grows. */
    private static final int MIN_SWEEP_TO_FEED_RATIO = 2;

    /** The sweep may fall short of that rate by this many steps, because it reads in bursts. */
    private static final int MAX_DEFICIT_STEP_COUNT = 64;

    private final LoopContext context;
    private final ReaderGroup liveGroup;
    private final PageLoader loader;

    /** In ascending order of offset. */
    private final List<ReaderGroup> groups = new ArrayList<>();

    private final FairQueue<ReaderGroup> turns = new FairQueue<>();
    private final PageLoader.Lane turnLane = new PageLoader.Lane(/* readsAhead= */ false);

    private final Policy sweepPolicy = new Policy(this::findSweepingGroup, new PageLoader.Lane(/* readsAhead= */ true));
    private final List<Policy> policies = List.of(
            new Policy(this::findNearestGroup, new PageLoader.Lane(/* readsAhead= */ true)),
            sweepPolicy,
            new Policy(this::findGroupInTurn, turnLane));

    /** The readers that the latest selection of the sweep finishes, for each event that it scans. */
    private double sweepReadersPerEvent;

    /** The events that the sweep lacks for {@code MIN_SWEEP_TO_FEED_RATIO}. */
    private long sweepDeficit;

    /** The weighted time of the latest turn's policy, at the start of that turn. */
    private long virtualMicros;

    /** The events that groups have passed as {@link Priority#SHORT_LAG}, less a part of those that the sweep has passed since. */
    private long shortLagEventCount;

    private long passedEventCount;

    /** The group whose turn lasts until it has made a step, and has used any pages that were read for the turn. */
    private @Nullable ReaderGroup groupInTurn;

    /** Negative after a cycle whose last step exceeded its allowance. */
    private long balanceMicros;

    private enum Priority {
        /** The nearest group, while its whole scan delays the sweep little. */
        SHORT_LAG(1),
        NORMAL(8),
        /** The sweep will repeat the work of this group. */
        MINOR(48),
        /** The sweep is too slow. If it shared its time, no group might gain on the feed. */
        DEFERRED(160);

        /** A policy's share of the time is inversely proportional to this. */
        final int timeFactor;

        Priority(int timeFactor) {
            this.timeFactor = timeFactor;
        }
    }

    private static final class Policy {
        final Supplier<ReaderGroup> selector;
        final PageLoader.Lane lane;
        /** The sum of the turns' times, each multiplied by its {@code timeFactor}. */
        long weightedMicros;

        /** Whether the policy's group waits for a read, which cannot end in this cycle. */
        boolean waiting;

        Policy(Supplier<ReaderGroup> selector, PageLoader.Lane lane) {
            this.selector = selector;
            this.lane = lane;
        }
    }

    LaggingGroups(LoopContext context, ReaderGroup liveGroup, PageLoader loader) {
        this.context = context;
        this.liveGroup = liveGroup;
        this.loader = loader;
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    int countStreams() {
        int count = 0;
        for (int index = 0; index < groups.size(); index++) {
            count += groups.get(index).getStreamCount();
        }
        return count;
    }

    /** Returns by how many events the feed's {@code newEventCount} exceeds all that the groups have passed since the previous call. */
    long recordFeedGrowth(long newEventCount) {
        long maxDeficit = groups.isEmpty() ? 0 : 2 * getToleratedDeficit();
        sweepDeficit = Math.min(sweepDeficit + MIN_SWEEP_TO_FEED_RATIO * newEventCount, maxDeficit);
        long growth = newEventCount - passedEventCount;
        passedEventCount = 0;
        return growth;
    }

    private long getToleratedDeficit() {
        return MAX_DEFICIT_STEP_COUNT * getNearbyEventCount();
    }

    private long getNearbyEventCount() {
        return context.settings().stepBytes() / STEP_BYTES_PER_NEARBY_EVENT;
    }

    /** Returns the group for a reader at {@code position}, which is below the offset of the live group. */
    ReaderGroup obtainGroup(long position, String application) {
        int index = countGroupsThrough(position);
        if (index > 0
                && !groups.get(index - 1).isEmpty()
                && position - groups.get(index - 1).getOffset() <= getNearbyEventCount()) {
            return groups.get(index - 1);
        }
        var group = new ReaderGroup(context, position, /* live= */ false, application, liveGroup.getOffset());
        groups.add(index, group);
        turns.addLast(application, group);
        return group;
    }

    List<ReaderGroup> findGroupsAt(long offset) {
        return groups.stream().filter(group -> group.getOffset() == offset).toList();
    }

    /** Reads for about {@code allowanceMicros}. Returns false if every group has finished or waits for a read. */
    boolean serveGroups(long allowanceMicros) {
        balanceMicros = Math.min(balanceMicros, 0) + allowanceMicros;
        policies.forEach(policy -> policy.waiting = false);
        while (removeEmptyGroups() && balanceMicros > 0) {
            Policy policy = selectPolicy();
            if (policy == null) {
                return false;
            }
            balanceMicros -= runTurn(policy) + groups.size() / GROUPS_RANKED_PER_MICROSECOND;
        }
        return !groups.isEmpty();
    }

    private @Nullable Policy selectPolicy() {
        return policies.stream()
                .filter(policy -> !policy.waiting)
                .min(Comparator.comparingLong(policy -> policy.weightedMicros))
                .orElse(null);
    }

    /** Returns the estimated time, which is 0 if the policy waits for a read or for the sweep. */
    private long runTurn(Policy policy) {
        ReaderGroup sweepingGroup = findSweepingGroup();
        ReaderGroup group = policy.selector.get();
        Priority priority = getPriority(group, sweepingGroup);
        // While the sweep waits for a read, the reads of a group with a lower priority would delay it further.
        if (priority.compareTo(Priority.NORMAL) > 0
                && policy.weightedMicros > sweepPolicy.weightedMicros
                && !loader.isInMemory(group.getOffset() + 1)) {
            policy.waiting = true;
            return 0;
        }
        var budget = new WorkBudget(context.settings().turnMicros());
        long previousOffset = group.getOffset();
        serveGroup(group, policy.lane, budget);
        long eventCount = group.getOffset() - previousOffset;
        passedEventCount += eventCount;
        if (priority == Priority.SHORT_LAG) {
            shortLagEventCount += eventCount;
        } else if (group.equals(sweepingGroup)) {
            sweepDeficit = Math.max(0, sweepDeficit - eventCount);
            shortLagEventCount = Math.max(0, shortLagEventCount - eventCount / (2 * SWEEP_TO_SHORT_LAGS_RATIO));
        }
        long usedMicros = budget.getUsedMicros();
        if (usedMicros == 0) {
            policy.waiting = true;
            return 0;
        }
        if (hasFinishedTurn(group, policy.lane)) {
            groupInTurn = null;
        }
        // A policy that has waited keeps a claim to at most one turn of a normal group.
        long maxCreditMicros =
                (long) Priority.NORMAL.timeFactor * context.settings().turnMicros();
        policy.weightedMicros = Math.max(policy.weightedMicros, virtualMicros - maxCreditMicros);
        virtualMicros = Math.max(virtualMicros, policy.weightedMicros);
        policy.weightedMicros += priority.timeFactor * usedMicros;
        return usedMicros;
    }

    /**
     * Scattered readers always have a nearest group, and each of those scans the same events again. So {@code shortLagEventCount}
     * limits the work of all short lags together.
     */
    private Priority getPriority(ReaderGroup group, ReaderGroup sweepingGroup) {
        if (group.equals(sweepingGroup)) {
            return Priority.NORMAL;
        }
        if (group.equals(findNearestGroup())
                && SWEEP_TO_SHORT_LAGS_RATIO * (shortLagEventCount + getDistance(group))
                        <= getDistance(sweepingGroup)) {
            return Priority.SHORT_LAG;
        }
        if (sweepDeficit > getToleratedDeficit()) {
            return Priority.DEFERRED;
        }
        return MINOR_GROUP_RATIO * group.countReaders() < sweepReadersPerEvent * getDistance(group)
                ? Priority.MINOR
                : Priority.NORMAL;
    }

    private double getDistance(ReaderGroup group) {
        return (double) Math.max(MIN_DISTANCE_EVENTS, liveGroup.getOffset() - group.getOffset());
    }

    /** Returns whether any group remains. */
    private boolean removeEmptyGroups() {
        if (groups.removeIf(ReaderGroup::isEmpty)) {
            turns.removeIf(ReaderGroup::isEmpty);
            shortLagEventCount = groups.isEmpty() ? 0 : shortLagEventCount;
        }
        return !groups.isEmpty();
    }

    /** A short lag ends soon, however many readers are further behind. */
    private ReaderGroup findNearestGroup() {
        return groups.getLast();
    }

    /**
     * Returns the group whose scan to the end finishes the most readers soonest, since it takes along those that it
     * reaches. The count is squared, so that evenly spread readers share one scan from the oldest position.
     */
    private ReaderGroup findSweepingGroup() {
        ReaderGroup best = groups.getLast();
        double bestScore = 0;
        double readerCount = 0;
        for (ReaderGroup group : groups.reversed()) {
            readerCount += group.countReaders();
            double score = readerCount * readerCount / getDistance(group);
            if (score > bestScore) {
                bestScore = score;
                sweepReadersPerEvent = score / readerCount;
                best = group;
            }
        }
        return best;
    }

    /** Applications take turns, and so do the groups of each that the other policies leave out, so that every reader advances. */
    private ReaderGroup findGroupInTurn() {
        if (groupInTurn == null || groupInTurn.isEmpty()) {
            List<ReaderGroup> preferred = List.of(findNearestGroup(), findSweepingGroup());
            ReaderGroup group = rotateTurns();
            for (int count = 0; count < preferred.size() && preferred.contains(group); count++) {
                group = rotateTurns();
            }
            groupInTurn = group;
            turnLane.loadedOffset = 0;
        }
        return groupInTurn;
    }

    private ReaderGroup rotateTurns() {
        ReaderGroup group = turns.removeNext();
        turns.addLast(group.getApplication(), group);
        return group;
    }

    private boolean hasFinishedTurn(ReaderGroup group, PageLoader.Lane lane) {
        return lane.equals(turnLane) && group.getOffset() >= lane.loadedOffset;
    }

    /** Uses none of {@code budget} only if {@code group} waits for a read. */
    private void serveGroup(ReaderGroup group, PageLoader.Lane lane, WorkBudget budget) {
        int index = groups.lastIndexOf(group);
        ReaderGroup next = index + 1 < groups.size() ? groups.get(index + 1) : liveGroup;
        for (int stepCount = 0; !group.isEmpty() && !budget.isSpent(); stepCount++) {
            if (group.getOffset() >= next.getOffset()) {
                mergeGroups(group, next, budget);
                return;
            }
            if (!group.sendDueEvents(budget) || budget.isSpent() || (stepCount > 0 && hasFinishedTurn(group, lane))) {
                return;
            }
            long limitOffset = Math.min(next.getOffset(), group.findLimitOffset());
            if (limitOffset <= group.getOffset()) {
                if (group.sendAllEvents(budget)) {
                    budget.chargeMicros(1 + group.getStreamCount());
                    group.releaseStreams();
                }
                return;
            }
            if (group.getUnrelatedOffset() > group.getOffset()) {
                budget.chargeMicros(1);
                group.skipTo(Math.min(limitOffset, group.getUnrelatedOffset()));
                continue;
            }
            List<EventPage> pages = loader.takePages(group, limitOffset, lane);
            if (pages.isEmpty()) {
                return;
            }
            budget.chargeMicros(1);
            group.matchPages(pages, budget);
        }
    }

    /**
     * Readers join the live group within {@code budget}, and the others go on reading, so that thousands of last writes do
     * not delay a fan-out. Of two lagging groups the smaller one moves, which bounds the moves of each reader.
     */
    private void mergeGroups(ReaderGroup group, ReaderGroup next, WorkBudget budget) {
        budget.chargeMicros(1);
        if (next.equals(liveGroup) || group.countReaders() <= next.countReaders()) {
            group.moveReaders(next, budget);
        } else {
            next.moveReaders(group, budget);
        }
    }

    private int countGroupsThrough(long offset) {
        int low = 0;
        int high = groups.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (groups.get(middle).getOffset() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
