package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.EventJson;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class OversizedSignalsTest {
    @ParameterizedTest
    @CsvSource({"2000000,2000000", "3000000,65536"})
    void rendersStoredSpeechWithinMessageLimit(int storedLength, int expectedLength) {
        Event event = Event.newBuilder()
                .setType(EventType.SPEECH_TRANSCRIBED)
                .setText(Character.toString(1).repeat(storedLength))
                .build();
        byte[] json = EventJson.renderEvent(1, event);

        assertThat(json.length).isLessThan(16 << 20);
        assertThat(JsonMapper.shared()
                        .readTree(json)
                        .at("/data/text")
                        .asString()
                        .length())
                .isEqualTo(expectedLength);
    }
}
