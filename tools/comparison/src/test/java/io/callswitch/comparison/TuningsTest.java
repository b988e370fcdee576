package io.callswitch.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.comparison.broker.Tunings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class TuningsTest {
    private static final Path DEFAULT_FILE = Path.of("tunings.yaml");

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource
    void syncsExactlyTheDefaultTuningsThatAreNamedSynced(Mode mode) {
        Tunings tunings = Tunings.readFiles(List.of(DEFAULT_FILE));

        assertThat(mode.getDefaultSystemNames().stream().skip(1).map(tunings::resolveTuning))
                .isNotEmpty()
                .allSatisfy(tuning -> assertThat(tuning.getSection("topic").get("flush.messages"))
                        .isEqualTo(tuning.name().contains("-synced") ? "1" : null));
    }

    @Test
    void overridesInheritedSetting() throws IOException {
        var tuning =
                readTunings("{extends: kafka-synced, producer.linger.ms: 77}").resolveTuning("custom");

        assertThat(tuning.getSection("producer"))
                .containsEntry("linger.ms", "77")
                .containsEntry("acks", "all");
    }

    @ParameterizedTest
    @CsvSource({
        "'{extends: custom}', extends itself",
        "'{extends: absent}', absent is not one of",
        "'{extends: kafka, partition: 1}', unknown key partition",
        "'{extends: kafka, partitions: many}', partitions must be a non-negative integer",
        "'{system: kafka}', partitions is missing"
    })
    void namesCauseOfInvalidTuning(String yaml, String expectedMessage) {
        assertThatThrownBy(() -> readTunings(yaml).resolveTuning("custom").getInteger("partitions"))
                .hasMessageContaining(expectedMessage);
    }

    private Tunings readTunings(String customYaml) throws IOException {
        return Tunings.readFiles(List.of(
                DEFAULT_FILE,
                Files.writeString(directory.resolve("custom.yaml"), "tunings: {custom: " + customYaml + "}")));
    }
}
