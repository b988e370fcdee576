package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SchedulerSelectorTest {
    private final SchedulerSelector selector = new SchedulerSelector(3);

    @Test
    void fillsEachSchedulerBeforeTheNextAndThenBalancesThem() {
        for (int index = 0; index < 3; index++) {
            assertThat(addConnections(SchedulerSelector.CONNECTIONS_PER_SCHEDULER))
                    .containsOnly(index);
        }
        selector.removeConnection(1);

        assertThat(addConnections(7)).containsExactly(1, 0, 1, 2, 0, 1, 2);
    }

    @Test
    void avoidsASchedulerOnlyWhileItIsBusy() {
        assertThat(selector.addConnection(index -> index == 0)).isEqualTo(1);
        assertThat(selector.addConnection(_ -> false)).isZero();
        assertThat(selector.addConnection(_ -> true)).isEqualTo(2);
    }

    private List<Integer> addConnections(int count) {
        return Stream.generate(() -> selector.addConnection(_ -> false))
                .limit(count)
                .toList();
    }
}
