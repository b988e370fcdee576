package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreadEventsTest {
    private final UnreadEvents unread = new UnreadEvents(1000);
    private final List<String> resetNames = new ArrayList<>();

    @Test
    void resetsOnlyTheOldestStalledConnectionsOfTheApplicationAboveItsShare() {
        var _ = addWrite("crm", "other");
        addWrite("archive", "read").run();
        for (int index = 0; index < 6; index++) {
            var _ = addWrite("archive", "stalled-" + index);
        }

        assertThat(resetNames).containsExactly("stalled-0", "stalled-1");
    }

    private Runnable addWrite(String application, String name) {
        return unread.addWrite(application, 100, () -> resetNames.add(name));
    }
}
