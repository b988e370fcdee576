package io.callswitch.replication.group;

/** Times a leader's proposals, one at a time, from the append until the entry is applied. */
final class CommitSampler {
    /** An event needs two commits, so slower ones endanger a delivery within 200 ms. */
    private static final long SLOW_COMMIT_MICROS = 50_000;

    private final NodeContext node;

    /** The entry that is being timed, or 0. */
    private long sampleIndex;

    private long proposedMicros;
    private boolean slowInTick;

    CommitSampler(NodeContext node) {
        this.node = node;
    }

    void onProposed(long index) {
        if (sampleIndex == 0) {
            sampleIndex = index;
            proposedMicros = node.scheduler.getMonotonicMicros();
        }
    }

    void onApplied(long index) {
        if (index == sampleIndex) {
            slowInTick |= isSampleSlow();
            sampleIndex = 0;
        }
    }

    /**
     * Reports slow commits if any sample since the previous tick was.
     *
     * @param hasSpareVoter whether more than a majority is reachable; otherwise one slow follower delays every commit
     */
    void onTick(boolean hasSpareVoter) {
        node.commitsSlow |= hasSpareVoter && (slowInTick || isSampleSlow());
        slowInTick = false;
    }

    private boolean isSampleSlow() {
        return sampleIndex != 0 && node.scheduler.getMonotonicMicros() - proposedMicros >= SLOW_COMMIT_MICROS;
    }
}
