package io.callswitch.archive.operations;

import io.callswitch.archive.format.Commit;
import io.callswitch.archive.format.Commit.Cause;
import io.callswitch.archive.operations.OffsetRanges.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Checks that the commits of all partitions together have each offset once. The feed has no unused offset except at a recovery, so this relies on
 * neither the subscription's cursors, its filter nor its partitioning.
 */
final class OffsetCheck {
    private static final int MAX_REPORTED_GAP_COUNT = 10;

    private final OffsetRanges offsets = new OffsetRanges();
    private final List<Commit> jumps = new ArrayList<>();
    private final Consumer<String> onProblem;
    private final Consumer<String> onNotice;

    OffsetCheck(Consumer<String> onProblem, Consumer<String> onNotice) {
        this.onProblem = onProblem;
        this.onNotice = onNotice;
    }

    void addCommit(Commit commit) {
        long[] runs = commit.offsetRuns();
        long position = commit.afterOffset();
        long repeatCount = 0;
        for (int index = 0; index < runs.length; index += 2) {
            position += runs[index] + runs[index + 1];
            repeatCount += offsets.addRange(position - runs[index + 1], position);
        }
        if (repeatCount > 0) {
            onProblem.accept("Commit %d of partition %d repeats %d offsets of other commits."
                    .formatted(commit.number(), commit.partition(), repeatCount));
        }
        if (commit.jump() != null) {
            jumps.add(commit);
        }
    }

    /** Reports the offsets in ({@code afterOffset}, {@code throughOffset}] that no commit has, and no recovery explains. */
    void reportGaps(long afterOffset, long throughOffset) {
        List<Range> expiredRanges = new ArrayList<>();
        for (Commit commit : jumps) {
            Commit.Jump jump = Objects.requireNonNull(commit.jump());
            if (jump.cause() == Cause.EXPIRED) {
                expiredRanges.add(new Range(jump.fromOffset(), commit.afterOffset()));
            } else {
                (jump.cause() == Cause.RENUMBERED ? onNotice : onProblem)
                        .accept("At %s, partition %d went from offset %d to %d: %s."
                                .formatted(
                                        commit.time(),
                                        commit.partition(),
                                        jump.fromOffset(),
                                        commit.afterOffset(),
                                        jump.cause().getDescription()));
                offsets.addRange(Math.min(jump.fromOffset(), commit.afterOffset()), commit.afterOffset());
            }
        }
        List<Range> expiredHoles = new ArrayList<>();
        List<Range> otherHoles = new ArrayList<>();
        for (Range hole : offsets.listHoles(afterOffset, throughOffset)) {
            boolean expired = expiredRanges.stream()
                    .anyMatch(range ->
                            range.afterOffset() < hole.throughOffset() && hole.afterOffset() < range.throughOffset());
            (expired ? expiredHoles : otherHoles).add(hole);
        }
        reportHoles(expiredHoles, Cause.EXPIRED.getDescription());
        reportHoles(otherHoles, "a commit is lost, or the subscription skipped them");
    }

    private void reportHoles(List<Range> holes, String reason) {
        if (!holes.isEmpty()) {
            onProblem.accept("%d events are missing, in %d ranges of offsets, starting with %s: %s."
                    .formatted(
                            holes.stream().mapToLong(Range::countOffsets).sum(),
                            holes.size(),
                            holes.stream()
                                    .limit(MAX_REPORTED_GAP_COUNT)
                                    .map(hole -> (hole.afterOffset() + 1) + "-" + hole.throughOffset())
                                    .toList(),
                            reason));
        }
    }
}
