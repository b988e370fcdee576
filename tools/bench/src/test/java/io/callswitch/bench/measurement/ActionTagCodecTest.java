package io.callswitch.bench.measurement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActionTagCodecTest {
    private static final ActionTagCodec TAG_CODEC = new ActionTagCodec(Character.MAX_VALUE);

    @Test
    void recoversScheduledTimeAndKindFromAnEvent() {
        long actionTag = findTag("text" + TAG_CODEC.formatTag(86_400_000_001L, true, 999));

        assertThat(ActionTagCodec.getScheduledMicros(actionTag)).isEqualTo(86_400_000_001L);
        assertThat(ActionTagCodec.getEntryNodeIndex(actionTag)).isEqualTo(999);
        assertThat(ActionTagCodec.isTransfer(actionTag)).isTrue();
        assertThat(ActionTagCodec.isTransfer(findTag(TAG_CODEC.formatTag(1, false, ActionTagCodec.NO_ENTRY_NODE))))
                .isFalse();
    }

    @Test
    void ignoresOtherApplicationsData() {
        assertThat(findTag(new ActionTagCodec((char) 1).formatTag(1, false, ActionTagCodec.NO_ENTRY_NODE)))
                .isEqualTo(ActionTagCodec.ABSENT);
        assertThat(findTag("~not a hex stamp")).isEqualTo(ActionTagCodec.ABSENT);
    }

    private static long findTag(String userData) {
        return TAG_CODEC.findTag(("{\"offset\":1,\"data\":{\"user_data\":\"" + userData + "\"}}").getBytes(UTF_8));
    }
}
