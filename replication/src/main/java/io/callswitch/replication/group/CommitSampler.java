package io.callswitch.replication.group;

/** Times one of a leader's proposals per tick, from the append until it is applied. */
final class CommitSampler {
    /** An event needs two commits, so slower ones endanger a delivery within 200 ms. */
    private static final long SLOW_COMMIT_MICROS = 50_000;

    private final NodeContext node;

    /** The sampled entry, or 0. */
    private long sampleIndex;

    private long proposedMicros;
    private long appliedMicros;
    private boolean applied;

    CommitSampler(NodeContext node) {
        this.node = node;
    }

    void onProposed(long index) {
        if (sampleIndex == 0) {
            sampleIndex = index;
            proposedMicros = node.scheduler.getMonotonicMicros();
            applied = false;
        }
    }

    void onApplied(long index) {
        if (index == sampleIndex) {
            appliedMicros = node.scheduler.getMonotonicMicros();
            applied = true;
        }
    }

    /**
     * Adds the sample to the node's counts.
     *
     * @param hasSpareVoter whether more than a majority is reachable; otherwise one slow follower delays every commit
     */
    void onTick(boolean hasSpareVoter) {
        if (sampleIndex != 0 && hasSpareVoter) {
            long endMicros = applied ? appliedMicros : node.scheduler.getMonotonicMicros();
            if (endMicros - proposedMicros >= SLOW_COMMIT_MICROS) {
                node.slowCommitCount++;
            } else if (applied) {
                node.fastCommitCount++;
            }
        }
        if (applied) {
            sampleIndex = 0;
        }
    }
}
