package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.server.config.NodeRole;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmCommandsTest {
    @ParameterizedTest
    @CsvSource({
        "SWITCH, 1, 1, 2048",
        "SWITCH, 6, 1, 1024",
        "SWITCH, 24, 1, 384",
        "SWITCH, 3, 0.25, 512",
        "GATEWAY, 24, 1, 1024"
    })
    void sizesTheInitialHeap(NodeRole role, int switchCount, double heapScale, int expectedMib) {
        assertThat(JvmCommands.formatOptionsFile(List.of(role), switchCount, heapScale))
                .endsWith("\n-Xms" + expectedMib + "m\n");
    }
}
