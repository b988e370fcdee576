package io.callswitch.feed;

import java.util.OptionalLong;

/**
 * What a gateway has checked before a connect. If it no longer holds when the connect is applied, that fails with no effect.
 *
 * @param maxCursor a higher cursor gets {@code CURSOR_CONFLICT}
 * @param lastAckMicros if present, the time of the silent holder's last acknowledgment. Any other gets {@code UNAVAILABLE}.
 */
public record ConnectCondition(long maxCursor, OptionalLong lastAckMicros) {
    public static final ConnectCondition NONE = new ConnectCondition(Long.MAX_VALUE, OptionalLong.empty());
}
