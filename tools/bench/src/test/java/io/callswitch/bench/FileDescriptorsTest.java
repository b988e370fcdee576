package io.callswitch.bench;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FileDescriptorsTest {
    @Test
    void namesTheLimitThatTheStreamsWouldExceed() {
        FileDescriptors.checkCapacity(14_400, 14_300, 20_000);

        assertThatThrownBy(() -> FileDescriptors.checkCapacity(21_400, 21_300, 20_000))
                .hasMessageContainingAll("21300 streams", "the limit is 20000", "--partitions");
    }
}
