package io.callswitch.comparison.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.client.model.Event;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OrderCheckerTest {
    private final OrderChecker checker = new OrderChecker(/* filtered= */ false);

    @BeforeEach
    void checkFirstEvent() {
        checkEvent(1, "c1-1", 1, "call.created", "");
    }

    @Test
    void acceptsAJoinAfterItsSource() {
        checkJoin(1);

        assertThat(checker.getEventCount()).isEqualTo(2);
        assertThat(checker.takeLatencies().getTotalCount()).isEqualTo(2);
    }

    @Test
    void rejectsAJoinBeforeTheLastEventOfItsSource() {
        assertThatThrownBy(() -> checkJoin(2)).hasMessageContaining("last_sequence is 2, expected 1");
    }

    @Test
    void rejectsASkippedOffsetAndARepeatedEvent() {
        assertThatThrownBy(() -> checkEvent(3, "c1-1", 2, "call.ended", ""))
                .hasMessageContaining("offset is 3, expected 2");
        assertThatThrownBy(() -> checkEvent(2, "c1-1", 1, "call.created", ""))
                .hasMessageContaining("sequence is 1, expected 2");
    }

    private void checkJoin(long sourceSequence) {
        checkEvent(
                2,
                "c2-1",
                1,
                "call.joined",
                "\"sources\":[{\"call_id\":\"c1-1\",\"last_sequence\":" + sourceSequence + "}],");
    }

    private void checkEvent(long offset, String callId, long sequence, String type, String dataFields) {
        String json = """
            {"offset":%d,"call_id":"%s","sequence":%d,"type":"%s","data":{%s"user_data":"%s"}}""".formatted(
                        offset,
                        callId,
                        sequence,
                        type,
                        dataFields,
                        OrderChecker.TAG_CODEC.formatTag(0, /* transfer= */ false, ActionTagCodec.NO_ENTRY_NODE));
        checker.checkEvent(Event.fromJson(json.getBytes(UTF_8)));
    }
}
