package io.callswitch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CallIdsTest {
    @Test
    void parsesShardAndNumberOfEveryIdKind() {
        var callId = CallIds.formatCallId(191, 123_456_789_000L);
        for (var id : new String[] {callId, CallIds.formatLegId(callId, 2), CallIds.formatConferenceId(callId)}) {
            assertThat(CallIds.parseShard(id)).isEqualTo(191);
            assertThat(CallIds.parseCallNumber(id)).isEqualTo(123_456_789_000L);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "c", "c1", "c-1", "c01-1", "c1-01", "c1-A", "c1-0", "c1-1-1", "f1-1", "c1-zzzzzzzzzzzzz"})
    void rejectsNonCanonicalCallId(String id) {
        assertThat(CallIds.isCallId(id)).isFalse();
    }
}
