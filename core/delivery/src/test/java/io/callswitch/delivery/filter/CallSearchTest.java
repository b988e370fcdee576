package io.callswitch.delivery.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.Redaction;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallSearchTest {
    private static final CallState CALL = CallState.newBuilder()
            .setCallId("c7-2")
            .setInteractionId("i3-1")
            .setFrom("+15550100")
            .setQueue("Sales")
            .addLegs(Leg.newBuilder().setLegId("c3-1-1").setTo("2041").setAgentId("a17"))
            .addAttributes(Attribute.newBuilder().setKey("customer").setValueJson("\"Émile Borel\""))
            .build();

    @Test
    void matchesSubstringOfAnyFieldIgnoringCase() {
        assertThat(List.of("", "c7-2", "i3-1", "+1555", "sALES", "c3-1-1", "2041", "A17", "émile b"))
                .allMatch(text -> new CallSearch(text).matchesCall(CALL));
    }

    @Test
    void findsNoRedactedField() {
        List<String> texts = List.of("a17", "sales", "+15550100", "(555) 0100", "2041", "borel");

        assertThat(texts)
                .filteredOn(text -> new CallSearch(text, Redaction.NUMBERS).matchesCall(CALL))
                .containsExactly("a17", "sales", "borel");
        assertThat(texts)
                .filteredOn(text -> !new CallSearch(text, Redaction.CONTENT).matchesCall(CALL))
                .containsExactly("borel");
        assertThat(texts)
                .filteredOn(text -> new CallSearch(text, Redaction.ALL).matchesCall(CALL))
                .containsExactly("a17", "sales");
        assertThat(new CallSearch("2041", Redaction.NUMBERS)).isNotEqualTo(new CallSearch("2041"));
    }

    @Test
    void ignoresThePunctuationOfAPhoneNumber() {
        assertThat(List.of("+1 (555) 01-00", "555-0100", "20 41"))
                .allMatch(text -> new CallSearch(text).matchesCall(CALL));
        assertThat(List.of("+555-0100", "555-0101", "1-7")).noneMatch(text -> new CallSearch(text).matchesCall(CALL));
    }

    @Test
    void matchesNeitherAttributeKeysNorPatterns() {
        assertThat(List.of("customer", "a1.", ".*", "a170")).noneMatch(text -> new CallSearch(text).matchesCall(CALL));
    }

    @Test
    void matchesTheCallerAndTextThatJsonEscapes() {
        CallState call = CALL.toBuilder()
                .setCaller("+15550199")
                .addAttributes(Attribute.newBuilder().setKey("user").setValueJson("\"CORP\\\\jdoe \\\"JJ\\\"\""))
                .build();

        assertThat(List.of("0199", "corp\\jdoe", "jdoe \"JJ\""))
                .allMatch(text -> new CallSearch(text).matchesCall(call));
    }
}
