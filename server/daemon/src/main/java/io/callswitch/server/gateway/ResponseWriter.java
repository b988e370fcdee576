package io.callswitch.server.gateway;

import io.callswitch.calls.json.Redaction;
import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Writes long JSON responses on one delivery thread. Applications take turns within a budget per cycle, so live streams
 * wait for at most that much work. Responses that send the same query result with the same redaction share its rendered parts.
 */
final class ResponseWriter {
    private static final int BYTES_PER_CYCLE = 1 << 20;

    /** Rendering a part costs about this many times as much as writing it. */
    private static final int RENDERING_COST = 4;

    /** Exceeds a socket's buffers, which determine how far responses that start together drift apart. */
    private static final int MAX_CACHED_BYTES = 32 << 20;

    private final Scheduler scheduler;
    private final FairQueue<Runnable> readyResponses = new FairQueue<>();
    private final Map<PartsKey, SharedParts> partsByKey = new HashMap<>();
    private long cachedBytes;
    private long remainingBytes;
    private boolean writeScheduled;

    /** The JSON of the elements before {@code endIndex}, from the end of the previous part. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record Part(byte[] json, int endIndex) {}

    /** Compares {@code result} by identity, because it can have many thousands of calls. */
    record PartsKey(Object result, Redaction redaction) {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public boolean equals(Object other) {
            return other instanceof PartsKey key && key.result == result && key.redaction == redaction;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(result);
        }
    }

    private static final class SharedParts {
        final SequencedMap<Integer, Part> partsByStartIndex = new LinkedHashMap<>();
        int responseCount;
    }

    ResponseWriter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void retainParts(PartsKey key) {
        partsByKey.computeIfAbsent(key, _ -> new SharedParts()).responseCount++;
    }

    void releaseParts(PartsKey key) {
        SharedParts shared = Objects.requireNonNull(partsByKey.get(key));
        if (--shared.responseCount == 0) {
            partsByKey.remove(key);
            shared.partsByStartIndex.values().forEach(part -> cachedBytes -= part.json().length);
        }
    }

    /** Runs {@code partWriter} once, in this cycle or a later one. */
    void requestTurn(String application, Runnable partWriter) {
        readyResponses.addLast(application, partWriter);
        if (!writeScheduled) {
            writeScheduled = true;
            scheduler.runAtCycleEnd(this::writeResponses);
        }
    }

    /** Returns the part at {@code startIndex} of the retained {@code key}, and charges it to this cycle. */
    Part obtainPart(PartsKey key, int startIndex, IntFunction<Part> renderer) {
        SharedParts shared = Objects.requireNonNull(partsByKey.get(key));
        Part part = shared.partsByStartIndex.get(startIndex);
        if (part == null) {
            part = renderer.apply(startIndex);
            remainingBytes -= (long) RENDERING_COST * part.json().length;
            if (shared.responseCount > 1) {
                shared.partsByStartIndex.put(startIndex, part);
                cachedBytes += part.json().length;
                while (cachedBytes > MAX_CACHED_BYTES) {
                    evictPart();
                }
            }
        }
        remainingBytes -= part.json().length;
        return part;
    }

    private void evictPart() {
        SharedParts largest = Collections.max(
                partsByKey.values(), Comparator.comparingInt(shared -> shared.partsByStartIndex.size()));
        cachedBytes -= largest.partsByStartIndex.pollFirstEntry().getValue().json().length;
    }

    private void writeResponses() {
        remainingBytes = BYTES_PER_CYCLE;
        while (remainingBytes > 0 && !readyResponses.isEmpty()) {
            readyResponses.removeNext().run();
        }
        writeScheduled = !readyResponses.isEmpty();
        if (writeScheduled) {
            scheduler.execute(() -> scheduler.runAtCycleEnd(this::writeResponses));
        }
    }
}
