package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
    @ParameterizedTest
    @ValueSource(strings = {"2028-02-29T23:58:57.012345Z", "1970-01-01T00:00:00.000000Z", "2027-01-08T09:00:03Z"})
    void agreesWithTheJdk(String text) {
        assertThat(Timestamps.parseInstant(text)).isEqualTo(Instant.parse(text));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"2027-02-29T23:58:57.012345Z", "2027-01-08 09:00:03.000000Z", "2027-01-08T09:00:+3.000000Z"})
    void rejectsInvalidTimes(String text) {
        assertThatThrownBy(() -> Timestamps.parseInstant(text)).isInstanceOf(DateTimeException.class);
    }
}
