package io.callswitch.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventTest {
    @Test
    void passesUnknownTypesAndFieldsThrough() {
        Event event = parseEvent(
                "{'offset':12,'origin':{'type':'nested'},'call_id':'c1-1','type':'video.started','agent_ids':['a1'],'data':{'codec':'av1'}}");

        assertThat(event.getType()).isEqualTo(EventType.UNKNOWN);
        assertThat(event.getTypeName()).isEqualTo("video.started");
        assertThat(event.getAgentIds()).containsExactly("a1");
        assertThat(event.getLegId()).isNull();
        assertThat(event.getJson().at("/origin/type").asString()).isEqualTo("nested");
        assertThat(event.getData().path("codec").asString()).isEqualTo("av1");
        assertThatThrownBy(event::getBill).hasMessageContaining("video.started");
    }

    @Test
    void readsOffsetAndHeaderWithoutParsingData() {
        Event event = parseEvent("{'offset':9007199254740993,'type':'call.attributes_changed','data':{not json");

        assertThat(event.getOffset()).isEqualTo(9007199254740993L);
        assertThat(event.getType()).isEqualTo(EventType.CALL_ATTRIBUTES_CHANGED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"18446744073709551617", "0.12345678901234567891", "1E+400", "1E-400", "1.2E+2147483648"})
    void keepsNumbersThatADoubleWouldRound(String number) {
        assertThat(parseEvent("{'offset':1,'data':" + number + "}").getData()).hasToString(number);
    }

    @Test
    void readsANumberOfOverAThousandDigitsAndKeepsOrdinaryOnesDoubles() {
        String number = "9." + "9".repeat(997) + "E+1006";
        Object[] values = parseEvent("{'offset':1,'data':[0.1," + number + "]}").getData(Object[].class);

        assertThat(values[0]).isEqualTo(0.1);
        assertThat(values[1]).hasToString(number);
    }

    private static Event parseEvent(String json) {
        return Event.fromJson(json.replace('\'', '"').getBytes(UTF_8));
    }
}
