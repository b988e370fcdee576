package io.callswitch.bench.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyntheticTextTest {
    private static final int LENGTH = 500_000;

    /** English books have ratios of about 2.5. */
    @ParameterizedTest
    @CsvSource({"TEXT,2.0,2.5", "RANDOM,1.0,1.35"})
    void compressesWithinTheStatedRatios(Workload.Payload.Content content, double minRatio, double maxRatio)
            throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(compressed)) {
            output.write(SyntheticText.generateText(content, LENGTH, new SplittableRandom(1))
                    .getBytes(UTF_8));
        }

        assertThat((double) LENGTH / compressed.size()).isBetween(minRatio, maxRatio);
    }
}
