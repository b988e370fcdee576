package io.callswitch.calls.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonOutputTest {
    @Test
    void preservesEveryCharacterAtEveryPosition() {
        IntStream.concat(IntStream.range(0, 0x180), IntStream.of(0x2028, 0xFFFD, 0x1F4DE))
                .forEach(codePoint -> {
                    for (int prefixLength = 0; prefixLength < 18; prefixLength++) {
                        for (int suffixLength = 0; suffixLength < 10; suffixLength++) {
                            String text =
                                    "a".repeat(prefixLength) + Character.toString(codePoint) + "{".repeat(suffixLength);
                            assertThat(renderValue(output -> output.writeString("value", text))
                                            .asString())
                                    .isEqualTo(text);
                        }
                    }
                });
    }

    @Test
    void ignoresTheBytesAroundAString() {
        for (int length = 0; length < 20; length++) {
            byte[] text = ("\n" + "a".repeat(length) + "\n".repeat(Long.BYTES)).getBytes(StandardCharsets.UTF_8);
            var buffer = new JsonBuffer(0);
            buffer.appendString(text, 1, 1 + length);

            assertThat(buffer.takeBytes()).asString().isEqualTo('"' + "a".repeat(length) + '"');
        }
    }

    @Test
    void rendersEveryGroupOfFourDigits() {
        for (long number = 0; number <= 100_010_000; number += 10_001) {
            var buffer = new JsonBuffer(0);
            buffer.appendNumber(number);

            assertThat(buffer.takeBytes()).asString().isEqualTo(Long.toString(number));
        }
    }

    @Test
    void preservesNumbersAndTimes() {
        var random = new SplittableRandom(1);
        for (int index = 0; index < 5000; index++) {
            long number = random.nextLong() >> random.nextInt(Long.SIZE);
            long micros = random.nextLong(1, 1L << 56);

            assertThat(renderValue(output -> output.writeNumber("value", number))
                            .asLong())
                    .isEqualTo(number);
            assertThat(Instant.parse(renderValue(output -> output.writeOptionalTime("value", micros))
                            .asString()))
                    .isEqualTo(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
        }
    }

    private static JsonNode renderValue(Consumer<JsonOutput> propertyWriter) {
        byte[] json = JsonOutput.renderObject(output -> {
            output.writeOptionalTime("before", 1);
            propertyWriter.accept(output);
            output.writeBoolean("after", true);
        });
        return JsonMapper.shared().readTree(json).required("value");
    }
}
