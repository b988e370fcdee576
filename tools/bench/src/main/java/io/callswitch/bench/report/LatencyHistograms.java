package io.callswitch.bench.report;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.launcher.LaunchException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The distributions behind a result's percentiles. A partition's result carries them, since percentiles cannot be added. */
final class LatencyHistograms {
    static final String COMMANDS = "commands";
    static final String REFUSALS = "refusals";
    static final String SCHEDULING = "scheduling";
    static final String COLD_START = "cold_start";
    static final String GROUP_PREFIX = "deliveries/";
    static final String GROUP_TRANSFERS_PREFIX = "transfers/";

    private final Map<String, Histogram> histogramsByName = new TreeMap<>();

    void addHistogram(String name, Histogram micros) {
        getHistogram(name).add(micros);
    }

    void addEncoded(Map<String, String> encodedByName) {
        encodedByName.forEach((name, encoded) -> {
            try {
                addHistogram(
                        name,
                        Histogram.decodeFromCompressedByteBuffer(
                                ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0));
            } catch (DataFormatException | IllegalArgumentException cause) {
                throw new LaunchException("The histogram " + name + " is malformed: " + cause.getMessage(), cause);
            }
        });
    }

    Latency getLatency(String name) {
        return Latency.fromHistogram(getHistogram(name));
    }

    BenchResult.GroupResult createGroupResult(
            String name,
            String site,
            int consumerCount,
            double subscriptionCount,
            boolean live,
            double deliveriesPerSecond) {
        return new BenchResult.GroupResult(
                name,
                site,
                consumerCount,
                subscriptionCount,
                live,
                deliveriesPerSecond,
                getLatency(GROUP_PREFIX + name),
                getLatency(GROUP_TRANSFERS_PREFIX + name));
    }

    /** Returns each histogram in HdrHistogram's compressed format, as Base64. */
    Map<String, String> encodeAll() {
        Map<String, String> encodedByName = new TreeMap<>();
        histogramsByName.forEach((name, histogram) -> {
            var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int length = histogram.encodeIntoCompressedByteBuffer(buffer);
            encodedByName.put(name, Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length)));
        });
        return encodedByName;
    }

    private Histogram getHistogram(String name) {
        return histogramsByName.computeIfAbsent(name, _ -> Latency.createHistogram());
    }
}
