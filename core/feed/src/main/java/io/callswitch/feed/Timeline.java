package io.callswitch.feed;

import io.callswitch.feed.proto.TimeSample;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Maps offsets to the times at which they were assigned, in a few hundred samples that thin out with age. */
final class Timeline {
    private static final long SAMPLE_INTERVAL_MICROS = 100_000;
    private static final int AGE_TO_INTERVAL_RATIO = 32;
    private static final int MAX_SAMPLES = 2048;

    private final List<TimeSample> samples;

    Timeline(List<TimeSample> samples) {
        this.samples = new ArrayList<>(samples);
    }

    List<TimeSample> getSamples() {
        return Collections.unmodifiableList(samples);
    }

    /** Records that the events from {@code firstOffset} on were sequenced at {@code timeMicros}. */
    void recordTime(long firstOffset, long timeMicros) {
        if (samples.isEmpty() || timeMicros >= samples.getLast().getTimeMicros() + SAMPLE_INTERVAL_MICROS) {
            samples.add(TimeSample.newBuilder()
                    .setFirstOffset(firstOffset)
                    .setTimeMicros(timeMicros)
                    .build());
            if (samples.size() > MAX_SAMPLES) {
                thinSamples(timeMicros);
            }
        }
    }

    void shiftOffsets(long distance) {
        samples.replaceAll(sample -> sample.toBuilder()
                .setFirstOffset(sample.getFirstOffset() + distance)
                .build());
    }

    /** Returns the age of the event at {@code offset}. It is too high by at most 100 ms plus 1/32 of the age. */
    long getAgeMicros(long offset, long nowMicros) {
        if (samples.isEmpty()) {
            return 0;
        }
        var key = TimeSample.newBuilder().setFirstOffset(offset).build();
        int index = Collections.binarySearch(samples, key, Comparator.comparingLong(TimeSample::getFirstOffset));
        TimeSample sample = samples.get(index >= 0 ? index : Math.max(0, -index - 2));
        return Math.max(0, nowMicros - sample.getTimeMicros());
    }

    /** Returns a lower bound of the age of the event at {@code offset}. */
    long getMinAgeMicros(long offset, long nowMicros) {
        long ageMicros = getAgeMicros(offset, nowMicros);
        return Math.max(0, ageMicros - ageMicros / AGE_TO_INTERVAL_RATIO - SAMPLE_INTERVAL_MICROS);
    }

    /** Returns an offset up to which every event was sequenced no later than {@code timeMicros}. */
    long findLastOffsetBefore(long timeMicros, long endOffset) {
        long offset = 0;
        long previousEndMicros = Long.MAX_VALUE;
        for (TimeSample sample : samples) {
            if (sample.getTimeMicros() + SAMPLE_INTERVAL_MICROS > timeMicros) {
                return previousEndMicros <= timeMicros ? sample.getFirstOffset() - 1 : offset;
            }
            offset = sample.getFirstOffset() - 1;
            // Thinning bounds the time that a sample covers, even if the feed was idle for long after it.
            long ageMicros = samples.getLast().getTimeMicros() - sample.getTimeMicros();
            previousEndMicros =
                    sample.getTimeMicros() + Math.max(SAMPLE_INTERVAL_MICROS, ageMicros / AGE_TO_INTERVAL_RATIO);
        }
        return endOffset;
    }

    private void thinSamples(long nowMicros) {
        int keptCount = 1;
        for (int index = 1; index < samples.size() - 1; index++) {
            long nextTimeMicros = samples.get(index + 1).getTimeMicros();
            long mergedIntervalMicros =
                    nextTimeMicros - samples.get(keptCount - 1).getTimeMicros();
            if (mergedIntervalMicros > (nowMicros - nextTimeMicros) / AGE_TO_INTERVAL_RATIO) {
                samples.set(keptCount++, samples.get(index));
            }
        }
        samples.subList(keptCount, samples.size() - 1).clear();
    }
}
