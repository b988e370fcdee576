package io.callswitch.checker;

/**
 * Compares one ascending run of a consumer's deliveries with the recorded events. A step beyond the head of the window
 * waits for its event. Thread-safe.
 */
final class StreamVerifier {
    private static final int MAX_WAITING_STEP_COUNT = 1 << 20;

    private final String consumerName;
    private final String tenant;
    private final boolean filtered;
    private final EventWindow window;
    private final Acknowledgments acknowledgments;
    private final Findings findings;
    private final LongQueue expectedOffsets = new LongQueue();
    private final LongQueue waitingSteps = new LongQueue();
    /** The offset through which this filtered stream's matches are unknown. */
    private long matchFloor;

    private long verifiedOffset;
    private boolean closed;

    StreamVerifier(
            String consumerName,
            String tenant,
            boolean filtered,
            long afterOffset,
            EventWindow window,
            Acknowledgments acknowledgments,
            Findings findings) {
        this.consumerName = consumerName;
        this.tenant = tenant;
        this.filtered = filtered;
        this.window = window;
        this.acknowledgments = acknowledgments;
        this.findings = findings;
        verifiedOffset = afterOffset;
    }

    synchronized void setMatchFloor(long offset) {
        matchFloor = offset;
    }

    /** Adds a match of the filter, before the window's head reaches it. Offsets never descend. */
    synchronized void expectOffset(long offset) {
        if (isFinished()
                || offset
                        <= (expectedOffsets.isEmpty()
                                ? verifiedOffset
                                : expectedOffsets.get(expectedOffsets.size() - 1))) {
            return;
        }
        expectedOffsets.add(offset);
        if (expectedOffsets.get(0) <= window.getHashFloor()) {
            verifyWaitingSteps();
        }
        if (!expectedOffsets.isEmpty() && expectedOffsets.get(0) <= window.getHashFloor()) {
            matchFloor = expectedOffsets.remove();
            findings.countUnverified(UnverifiedCause.HASH_WINDOW);
        }
    }

    /** Adds the deliveries whose offsets and content hashes alternate in the first {@code length} of {@code values}. */
    synchronized void addDeliveries(long[] values, int length, long connectionNumber) {
        for (int index = 0; index < length; index += 2) {
            Step.addTo(waitingSteps, values[index], /* delivered= */ true, (int) values[index + 1], connectionNumber);
        }
        verifyAndLimitWaitingSteps();
    }

    /** Adds the server's claim that it has sent every match through {@code offset}. */
    synchronized void addProgress(long offset) {
        Step.addTo(waitingSteps, offset, /* delivered= */ false, 0, 0);
        verifyAndLimitWaitingSteps();
    }

    /** Requires nothing through {@code offset}, unless the stream has unverified steps or acknowledged calls. */
    synchronized boolean trySkipAhead(long offset) {
        if (!waitingSteps.isEmpty() || acknowledgments.hasCallAcks()) {
            return false;
        }
        skipThrough(offset);
        return true;
    }

    synchronized void close() {
        closed = true;
    }

    synchronized boolean isFinished() {
        if (closed) {
            verifyWaitingSteps();
        }
        return closed && waitingSteps.isEmpty();
    }

    /** Returns the first offset through {@code requiredOffset} that this stream has yet to deliver, or 0. */
    synchronized long findUndeliveredOffset(long requiredOffset) {
        verifyWaitingSteps();
        if (!waitingSteps.isEmpty()) {
            // The stream is past the head, so it must already have every event through the head.
            return findRequiredOffset(window.getHeadOffset());
        }
        return closed ? 0 : findRequiredOffset(requiredOffset);
    }

    synchronized void finish(long requiredOffset) {
        long offset = findUndeliveredOffset(requiredOffset);
        if (offset != 0) {
            report(Rule.TRUNCATED_TAIL, "never got offset " + offset + " of " + requiredOffset);
        }
        while (!waitingSteps.isEmpty()) {
            if (Step.removeFrom(waitingSteps).delivered) {
                findings.countUnverified(UnverifiedCause.BEYOND_HEAD);
            }
        }
    }

    private void verifyAndLimitWaitingSteps() {
        verifyWaitingSteps();
        while (waitingSteps.size() > Step.FIELD_COUNT * MAX_WAITING_STEP_COUNT) {
            skipThrough(Step.removeFrom(waitingSteps).offset);
            findings.countUnverified(UnverifiedCause.BEYOND_HEAD);
        }
    }

    private void verifyWaitingSteps() {
        long headOffset = window.getHeadOffset();
        while (!waitingSteps.isEmpty() && waitingSteps.get(0) <= headOffset) {
            Step step = Step.removeFrom(waitingSteps);
            long skippedThrough = step.delivered ? step.offset - 1 : step.offset;
            long missingOffset = findRequiredOffset(skippedThrough);
            if (missingOffset != 0) {
                report(
                        filtered ? Rule.MATCH_OMITTED : Rule.OFFSET_GAP,
                        "reached offset " + step.offset + " without " + describeEvent(missingOffset));
            }
            skipThrough(skippedThrough);
            if (step.delivered) {
                verifyDelivery(step, headOffset);
                skipThrough(step.offset);
            }
        }
    }

    private void verifyDelivery(Step step, long headOffset) {
        boolean contentMatches = step.contentHash == window.getContentHash(step.offset);
        // Another thread keeps writing the head, so it is read again only if the hash may have been overwritten.
        if (step.offset <= (contentMatches ? window.getHashFloor(headOffset) : window.getHashFloor())) {
            findings.countUnverified(UnverifiedCause.HASH_WINDOW);
            return;
        }
        if (!contentMatches) {
            report(Rule.CONTENT_MISMATCH, "got other content for " + describeEvent(step.offset));
        }
        if (acknowledgments.hasCallAcks()
                && acknowledgments.forbidsDelivery(window.findSummary(step.offset), step.connectionNumber)) {
            report(Rule.ACKNOWLEDGED_REDELIVERY, "had acknowledged " + describeEvent(step.offset));
        }
        if (filtered && step.offset <= matchFloor) {
            findings.countUnverified(UnverifiedCause.REPLAY_WINDOW);
        } else if (filtered && (expectedOffsets.isEmpty() || expectedOffsets.get(0) != step.offset)) {
            EventSummary event = window.findSummary(step.offset);
            if (event != null && !EventFilter.canAccess(tenant, event.tenant())) {
                report(
                        Rule.FOREIGN_EVENT_DELIVERED,
                        "of tenant " + tenant + " got " + describeEvent(step.offset) + " of " + event.tenant());
            } else {
                report(Rule.NON_MATCH_DELIVERED, "got " + describeEvent(step.offset) + ", which its filter excludes");
            }
        }
    }

    /** Returns the first unverified offset through {@code lastOffset} that the stream must not omit, or 0. */
    private long findRequiredOffset(long lastOffset) {
        if (!filtered) {
            for (long offset = Math.max(verifiedOffset, window.getStartOffset()) + 1; offset <= lastOffset; offset++) {
                if (isRequired(offset)) {
                    return offset;
                }
            }
            return 0;
        }
        for (int index = 0; index < expectedOffsets.size() && expectedOffsets.get(index) <= lastOffset; index++) {
            if (isRequired(expectedOffsets.get(index))) {
                return expectedOffsets.get(index);
            }
        }
        return 0;
    }

    private boolean isRequired(long offset) {
        if (!acknowledgments.hasCallAcks() || offset > window.getHeadOffset()) {
            return true;
        }
        EventSummary event = window.findSummary(offset);
        if (event == null) {
            findings.countUnverified(UnverifiedCause.REPLAY_WINDOW);
            return false;
        }
        return !acknowledgments.permitsOmission(event);
    }

    private void skipThrough(long offset) {
        verifiedOffset = offset;
        while (!expectedOffsets.isEmpty() && expectedOffsets.get(0) <= offset) {
            expectedOffsets.remove();
        }
    }

    private String describeEvent(long offset) {
        EventSummary event = window.findSummary(offset);
        return "offset " + offset
                + (event == null ? "" : " (" + event.type() + " " + event.callId() + "#" + event.sequence() + ")");
    }

    private void report(Rule rule, String detail) {
        findings.report(rule, "consumer " + consumerName + " " + detail);
    }

    /** Nearly every delivery waits for the head, so steps are queued as numbers, with the offset first. */
    private record Step(long offset, boolean delivered, int contentHash, long connectionNumber) {
        static final int FIELD_COUNT = 2;
        private static final long DELIVERED_BIT = 1L << Integer.SIZE;
        private static final int CONNECTION_SHIFT = Integer.SIZE + 1;

        static Step removeFrom(LongQueue queue) {
            long offset = queue.remove();
            long fields = queue.remove();
            return new Step(offset, (fields & DELIVERED_BIT) != 0, (int) fields, fields >>> CONNECTION_SHIFT);
        }

        /** Takes the fields, because the compiler does not remove the allocation of a step in a loop. */
        static void addTo(LongQueue queue, long offset, boolean delivered, int contentHash, long connectionNumber) {
            queue.add(offset);
            queue.add((connectionNumber << CONNECTION_SHIFT)
                    | (delivered ? DELIVERED_BIT : 0)
                    | Integer.toUnsignedLong(contentHash));
        }
    }
}
