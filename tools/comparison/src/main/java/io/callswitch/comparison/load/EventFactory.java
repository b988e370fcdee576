package io.callswitch.comparison.load;

import io.callswitch.bench.traffic.RandomValues;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workload;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Creates events with callswitch's envelope and random application data, so that they compress about as well. */
public final class EventFactory {
    // Far more than a batch holds, so that a compressor never sees a template twice.
    private static final int TEMPLATE_COUNT = 32_768;
    private static final String ENVELOPE_END = "\"}}";

    private final SplittableRandom random;
    private final int keyCount;
    private final long keySeed;
    private final List<byte[]> templates;

    public EventFactory(Workload workload, int keyCount, int meanEventBytes, long seed) {
        this.keyCount = keyCount;
        random = new SplittableRandom(seed).split();
        keySeed = random.nextLong();
        var values = new RandomValues(new TrafficPlan(workload, 1, 3, TrafficPlan.sumPhaseSeconds(workload)), random);
        templates = IntStream.range(0, TEMPLATE_COUNT)
                .mapToObj(index -> createTemplate(index, values, meanEventBytes, workload.payload()))
                .toList();
    }

    /** Returns the events' keys, the same ones on every call. */
    PrimitiveIterator.OfInt iterateKeys() {
        return new SplittableRandom(keySeed).ints(0, keyCount).iterator();
    }

    byte[] createEvent(EventHeader header) {
        byte[] event = templates.get(header.id() % TEMPLATE_COUNT).clone();
        header.writeTo(event);
        return event;
    }

    private byte[] createTemplate(int index, RandomValues values, int meanEventBytes, Workload.Payload payload) {
        Instant time = Instant.EPOCH.plusSeconds(1).plusNanos((index * 40L + random.nextInt(40)) * 1_000);
        String envelope = """
            {"offset":%d,"call_id":"c%2$s","sequence":%3$d,"epoch":1,"owner":"switch-%4$d",\
            "type":"speech.transcribed","time":"%5$s","interaction_id":"i%2$s","leg_id":"c%2$s-1",\
            "agent_ids":["%6$s"],"queue":"%7$s","signal_sequence":%8$d,"data":{"occurred_at":"%9$s","user_data":"\
            """.formatted(
                        1_000_000 + index,
                        random.nextInt(192) + "-" + Integer.toHexString(random.nextInt(4096)),
                        random.nextInt(100),
                        random.nextInt(1, 4),
                        time,
                        values.drawAgentId(),
                        values.drawQueue(),
                        random.nextInt(30),
                        time.minusNanos(random.nextLong(2_000) * 1_000));
        int meanTextBytes = meanEventBytes - envelope.length() - ENVELOPE_END.length();
        int textBytes =
                Math.clamp(Math.round(values.drawLognormal(meanTextBytes, payload.sigma())), 0, payload.maxBytes());
        return (envelope + values.drawText(textBytes) + ENVELOPE_END).getBytes(StandardCharsets.UTF_8);
    }
}
