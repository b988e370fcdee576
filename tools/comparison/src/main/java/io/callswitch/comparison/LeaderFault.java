package io.callswitch.comparison;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What happens to a leader during a run: nothing, SIGKILL or SIGSTOP. */
enum LeaderFault {
    NONE,
    KILL,
    PAUSE;

    /** The time from the start of the measurement to the fault. */
    static final int DELAY_SECONDS = 1;

    @JsonValue
    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
