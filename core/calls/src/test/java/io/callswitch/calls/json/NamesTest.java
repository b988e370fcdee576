package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.calls.Commands;
import io.callswitch.protocol.proto.Command;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NamesTest {
    @ParameterizedTest
    @CsvSource({
        "+1 (202) 555-0177,+12025550177",
        "(+1) 202.555.0177,+12025550177",
        "+1\\u00a0202\\u2011555\\u20130177,+12025550177",
        "+44 (0)20 7946 0958,+442079460958",
        "(0)30/1234,0301234",
        "*67 2041#,*672041#",
        "talk-5000,talk-5000",
        "' sip:ada.l-1@example.com ',sip:ada.l-1@example.com"
    })
    void normalizesNumbers(String typed, String expected) {
        for (String type : List.of("'originate'", "'dial'", "'blind_transfer','leg_id':'l'")) {
            Command command = parseCommand(type + ",'to':'" + typed + "','from':'" + typed + "'");
            assertThat(List.of(command.getTo(), command.getFrom())).containsOnly(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'originate'                   | to
            'originate','to':'1'          | from
            'originate','to':'1'          | queue
            'originate','to':'1'          | interaction_id
            'dial'                        | to
            'dial','to':'1'               | agent_id
            'dial','to':'1'               | trunk
            'enqueue'                     | queue
            'blind_transfer','leg_id':'l' | to
            'blind_transfer','leg_id':'l' | queue
            """)
    void rejectsBlankControlAndDirectionCharacters(String type, String field) {
        for (String value : List.of(
                " ", "\\u00a0", "\\u200b", "1\\r\\n2", "1\\u0000", "1\\u007f", "\\u202e123", "1\\u2066", "1\\u2028")) {
            assertThatThrownBy(() -> parseCommand(type + ",'" + field + "':'" + value + "'"))
                    .as(value)
                    .hasMessageContaining(field + " ");
        }
    }

    @Test
    void computesFingerprintFromNumbersAsTyped() {
        Command stored = Command.newBuilder()
                .setType(Command.Type.ORIGINATE)
                .setTo("+1 (202) 555-0177")
                .setFrom("20-41")
                .build();

        assertThat(Commands.computeFingerprint(parseCommand("'originate','to':'+1 (202) 555-0177','from':'20-41'")))
                .isEqualTo(Commands.computeFingerprint(stored));
    }

    @Test
    void keepsLabelsAsTyped() {
        assertThat(parseCommand("'enqueue','queue':'Ventes (1) é\\u200c-x'").getQueue())
                .hasSize(15);
        assertThat(parseCommand("'blind_transfer','leg_id':'l','agent_id':'1-7'")
                        .getTo())
                .isEqualTo("1-7");
    }

    private static Command parseCommand(String typeAndFields) {
        RequestObject body = RequestObject.parseBody(
                ("{'type':" + typeAndFields + "}").replace('\'', '"').getBytes(UTF_8));
        return typeAndFields.startsWith("'originate'")
                ? CommandJson.parseCreation(body, "r")
                : CommandJson.parseCommand(body, "r");
    }
}
