package io.callswitch.calls.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class JsonOutputTest {
    @Test
    void rendersAnyTextOnOneLineSoThatAParserReadsItBack() {
        var random = new SplittableRandom(1);
        var output = new JsonOutput();
        for (int round = 0; round < 5000; round++) {
            int[] codePoints = random.ints(
                            random.nextInt(1 << random.nextInt(10)), 0, random.nextBoolean() ? 0x80 : 0x20000)
                    .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                    .toArray();
            String text = new String(codePoints, 0, codePoints.length);

            byte[] json = output.renderNextObject(object -> {
                object.writeStrings("strings", List.of(text, ","));
                object.writeStrings("empty", List.of());
                object.writeObjects(
                        "objects", List.of(text, "x"), (element, value) -> element.writeString(value, value));
                object.writeAttributes(List.of());
            });

            assertThat(json).doesNotContain('\n', '\r');
            assertThat(JsonMapper.shared().readValue(json, Object.class))
                    .isEqualTo(Map.of(
                            "strings",
                            List.of(text, ","),
                            "empty",
                            List.of(),
                            "objects",
                            List.of(Map.of(text, text), Map.of("x", "x")),
                            "attributes",
                            Map.of()));
        }
    }

    @Test
    void replacesAnUnpairedSurrogate() {
        byte[] json = JsonOutput.renderObject(output -> output.writeString("text", "a" + Character.MIN_HIGH_SURROGATE));

        assertThat(new String(json, StandardCharsets.UTF_8)).isEqualTo("{\"text\":\"a?\"}");
    }
}
