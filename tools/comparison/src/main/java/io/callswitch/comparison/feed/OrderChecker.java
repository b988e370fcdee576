package io.callswitch.comparison.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.client.model.Event;
import io.callswitch.protocol.CallIds;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Checks that a stream has each event once and in causal order, and records its latencies. */
final class OrderChecker {
    static final ActionTagCodec TAG_CODEC = new ActionTagCodec('f');

    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final String CALL_ID_KEY = "\"call_id\":\"";
    private static final String SEQUENCE_KEY = "\",\"sequence\":";
    private static final int PREFIX_BYTES = 80;

    private final Long2LongOpenHashMap lastSequencesByCall = new Long2LongOpenHashMap();
    private final Recorder latencyMicros = new Recorder(3);
    private final boolean filtered;
    private long lastOffset;
    private long orderHash;
    private volatile long eventCount;

    /** A {@code filtered} stream skips offsets, but has every event of its calls. */
    OrderChecker(boolean filtered) {
        this.filtered = filtered;
    }

    static long getClockMicros() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    /** Uses a JSON parser only for a call's first event, because one thread handles the whole feed. */
    void checkEvent(Event event) {
        byte[] json = event.getBytes();
        String prefix = new String(json, 0, Math.min(json.length, PREFIX_BYTES), ISO_8859_1);
        int callIdEnd = prefix.indexOf(SEQUENCE_KEY);
        long callKey = toCallKey(prefix.substring(prefix.indexOf(CALL_ID_KEY) + CALL_ID_KEY.length(), callIdEnd));
        int sequenceStart = callIdEnd + SEQUENCE_KEY.length();
        long sequence = Long.parseLong(prefix, sequenceStart, prefix.indexOf(',', sequenceStart), 10);
        long previousCount = eventCount;
        if (previousCount > 0 && !(filtered && event.getOffset() > lastOffset)) {
            checkValue(event, "offset", event.getOffset(), lastOffset + 1);
        }
        checkValue(event, "sequence", sequence, lastSequencesByCall.put(callKey, sequence) + 1);
        if (sequence == 1) {
            for (Event.RelatedCall source : event.getSources()) {
                checkValue(
                        event,
                        "last_sequence",
                        source.lastSequence(),
                        lastSequencesByCall.remove(toCallKey(source.callId())));
            }
        }
        long actionTag = TAG_CODEC.findTag(json);
        if (actionTag == ActionTagCodec.ABSENT) {
            throw new IllegalStateException("The user_data has no action tag in " + event);
        }
        latencyMicros.recordValue(getClockMicros() - ActionTagCodec.getScheduledMicros(actionTag));
        lastOffset = event.getOffset();
        orderHash = HashCommon.mix(orderHash + lastOffset) + callKey;
        eventCount = previousCount + 1;
    }

    /** Returns a hash of each offset and its call. It covers the events that {@link #getEventCount} has returned. */
    long getOrderHash() {
        return orderHash;
    }

    long getEventCount() {
        return eventCount;
    }

    /** Returns the latencies since the previous call, in microseconds. */
    Histogram takeLatencies() {
        return latencyMicros.getIntervalHistogram();
    }

    private static long toCallKey(String callId) {
        return ((long) CallIds.parseShard(callId) << Integer.SIZE) | CallIds.parseCallNumber(callId);
    }

    private static void checkValue(Event event, String name, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException(
                    "The " + name + " is " + actual + ", expected " + expected + ", in " + event);
        }
    }
}
