package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.recovery.Generation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloudEventJsonTest {
    @ParameterizedTest
    @CsvSource({"0, 4, c1-a:4", "800, 4, c1-a:4", "801, 4, c1-a:4:555", "801, 0, c1-a:0:77"})
    void extendsIdOnlyIfSequenceMayRepeat(int generationNumber, long sequence, String expectedId) {
        Event event = Event.newBuilder()
                .setCallId("c1-a")
                .setSequence(sequence)
                .setEpoch(new Generation(generationNumber).getFirstTerm() + 1)
                .setTimeMicros(555)
                .build();

        assertThat(CloudEventJson.formatId(77, event)).isEqualTo(expectedId);
    }
}
