package io.callswitch.server.gateway;

import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntFunction;

/**
 * Writes long JSON responses on one delivery thread. Applications take turns within a budget per cycle, so live streams
 * wait for at most that much work. Responses that send the same query result share its rendered parts.
 */
final class ResponseWriter {
    private static final int BYTES_PER_CYCLE = 1 << 20;

    /** Rendering a part costs about this many times as much as writing it. */
    private static final int RENDERING_COST = 4;

    /** Exceeds a socket's buffers, which determine how far responses that start together drift apart. */
    private static final int MAX_CACHED_BYTES = 32 << 20;

    private final Scheduler scheduler;
    private final FairQueue<Runnable> readyResponses = new FairQueue<>();
    private final IdentityHashMap<Object, SharedParts> partsByResult = new IdentityHashMap<>();
    private long cachedBytes;
    private long remainingBytes;
    private boolean writeScheduled;

    /** The JSON of the elements before {@code endIndex}, from the end of the previous part. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record Part(byte[] json, int endIndex) {}

    private static final class SharedParts {
        final SequencedMap<Integer, Part> partsByStartIndex = new LinkedHashMap<>();
        int responseCount;
    }

    ResponseWriter(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void retainParts(Object result) {
        partsByResult.computeIfAbsent(result, _ -> new SharedParts()).responseCount++;
    }

    void releaseParts(Object result) {
        SharedParts shared = Objects.requireNonNull(partsByResult.get(result));
        if (--shared.responseCount == 0) {
            partsByResult.remove(result);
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

    /** Returns the part at {@code startIndex} of the retained {@code result}, and charges it to this cycle. */
    Part obtainPart(Object result, int startIndex, IntFunction<Part> renderer) {
        SharedParts shared = Objects.requireNonNull(partsByResult.get(result));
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
                partsByResult.values(), Comparator.comparingInt(shared -> shared.partsByStartIndex.size()));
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
