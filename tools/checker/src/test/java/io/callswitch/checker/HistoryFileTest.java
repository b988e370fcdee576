package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryFileTest extends CheckerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                | the history is truncated
            {"kind":"departure","consumer":0} | consumer 0 is not among the 0 declared
            {"kind":"command","type":"hold"}  | request_id
            {"kind":"unknown"}                | unknown
            {"kind":"end"                     | end-of-input
            """)
    void namesLineAndCauseOfMalformedInput(String secondLine, String expectedCause) {
        byte[] content = ("{\"kind\":\"history\",\"version\":1}\n" + secondLine).getBytes(UTF_8);
        assertThatThrownBy(() -> checkFile(content))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("line 2: ", expectedCause);
    }

    @Test
    void refusesOtherVersion() {
        assertThatThrownBy(() -> checkFile(ValidHistory.encodeJson("{'kind':'history','version':2}")))
                .hasMessageContainingAll("line 1: ", "\"version\":1");
    }

    @Test
    void mutatedFileYieldsVerdictOrLineError() {
        checker.recordCommand("r1", "originate");
        checker.recordResponse("r1", 200, ValidHistory.encodeJson("{'call_id':'A','sequence':1}"));
        checker.recordSignal("a", 1, "ringing", 0, "", 1);
        checker.recordPhone(new PhoneRecord("b", 0, 0, ValidHistory.START_MICROS, List.of("p")));
        reference.recordConnection(1, 0);
        assertViolatedRules();
        var random = new SplittableRandom(1);
        for (int run = 0; run < 3_000; run++) {
            byte[] content = file.toByteArray();
            content[random.nextInt(content.length)] = content[random.nextInt(content.length)];
            Throwable failure = catchThrowable(() -> checkFile(content));
            if (failure != null) {
                assertThat(failure).isInstanceOf(IllegalArgumentException.class).hasMessageStartingWith("line ");
            }
        }
    }

    private static void checkFile(byte[] content) {
        HistoryFile.check(new ByteArrayInputStream(content), new CheckerSettings(100, 100, 100, 100));
    }
}
