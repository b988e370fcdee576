package io.callswitch.calls;

import java.util.List;

/**
 * Bounds what one action on a call can produce. Each event lists all of the call's agents, and each directive all playbacks
 * of the whole call, so these sizes are products that the limits on their factors leave too large.
 */
public final class CallSize {
    /** No state below this size is near a limit. */
    private static final int SMALL_STATE_BYTES = 4096;

    /** An event without its agents, interaction id, queue and what it copies from the state. */
    private static final int EVENT_HEADER_BYTES = 256;

    /** The events of a split or a call's end that close no leg, gather or playback, and their sources and targets. */
    private static final int EXTRA_EVENT_COUNT = 12;

    /** A split copies the attributes to two targets, and the closing events copy the legs again. */
    private static final int STATE_COPY_COUNT = 2;

    private CallSize() {}

    /** Throws {@code invalid_state} if one call with the content of all {@code parts} would exceed a limit. */
    public static void requireWithinLimits(WireCall... parts) {
        int stateBytes = 0;
        for (WireCall part : parts) {
            stateBytes += part.getSizeBytes();
        }
        if (stateBytes >= SMALL_STATE_BYTES) {
            requireWithinLimits(List.of(parts), stateBytes);
        }
    }

    private static void requireWithinLimits(List<WireCall> parts, long stateBytes) {
        long legCount = 0;
        long eventCount = EXTRA_EVENT_COUNT;
        long headerBytes = EVENT_HEADER_BYTES;
        long playbackBytes = 0;
        for (WireCall part : parts) {
            headerBytes += part.getEventLabelBytes();
            for (WireLeg leg : part.getLegs()) {
                legCount++;
                eventCount += leg.hasGather() ? 2 : 1;
            }
            for (WirePlayback playback : part.getPlaybacks()) {
                eventCount++;
                playbackBytes += playback.isForWholeCall() ? playback.getSizeBytes() : 0;
            }
        }
        long eventBytes = eventCount * headerBytes + STATE_COPY_COUNT * stateBytes + CallLimits.MAX_REQUEST_BYTES;
        if (eventBytes > CallLimits.MAX_ACTION_EVENT_BYTES) {
            throw Calls.createInvalidState("The events that end the call would take up to " + eventBytes
                    + " bytes, and the limit is " + CallLimits.MAX_ACTION_EVENT_BYTES
                    + ". Use fewer legs, gathers or playbacks, or shorter agent ids.");
        }
        if (legCount * playbackBytes > CallLimits.MAX_DIRECTIVE_PLAYBACK_BYTES) {
            throw Calls.createInvalidState("The call's " + legCount + " legs would each hear " + playbackBytes
                    + " bytes of playbacks, and the limit of their product is "
                    + CallLimits.MAX_DIRECTIVE_PLAYBACK_BYTES + ".");
        }
    }
}
