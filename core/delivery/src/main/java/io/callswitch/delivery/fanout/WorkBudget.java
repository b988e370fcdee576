package io.callswitch.delivery.fanout;

/** Adds up the estimated CPU time of delivery work. Sizes are those of encoded events. A clock would miss the writes, which run at the end of the cycle. */
final class WorkBudget {
    static final int MATCHED_BYTES_PER_MICROSECOND = 700;

    /** Also the speed of an encoder that compresses or converts the JSON. */
    static final int RENDERED_BYTES_PER_MICROSECOND = 180;

    private static final int WRITTEN_BYTES_PER_MICROSECOND = 1500;
    private static final int MICROS_PER_WRITE = 8;

    private final long limitMicros;
    private long usedMicros;
    private int writeCount;

    WorkBudget(long limitMicros) {
        this.limitMicros = limitMicros;
    }

    static WorkBudget createUnlimited() {
        return new WorkBudget(Long.MAX_VALUE);
    }

    boolean isSpent() {
        return usedMicros >= limitMicros;
    }

    long getUsedMicros() {
        return usedMicros;
    }

    int getWriteCount() {
        return writeCount;
    }

    void chargeMicros(long micros) {
        usedMicros += micros;
    }

    void chargeBytes(long byteCount, int bytesPerMicrosecond) {
        usedMicros += Math.ceilDiv(byteCount, bytesPerMicrosecond);
    }

    void chargeWrite(long byteCount) {
        writeCount++;
        usedMicros += MICROS_PER_WRITE + byteCount / WRITTEN_BYTES_PER_MICROSECOND;
    }
}
