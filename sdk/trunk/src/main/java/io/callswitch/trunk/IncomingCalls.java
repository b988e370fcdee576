package io.callswitch.trunk;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Matches the responses to {@code incoming} commands with their legs' directives, which arrive on another connection and in
 * either order.
 *
 * <p>A creation starts before its leg's first directive arrives. So once every creation that started before a directive has
 * finished, an unclaimed leg has no phone, as after a creation with an unknown outcome. It is hung up, or it would be billed forever.
 */
final class IncomingCalls {
    private static final Logger LOGGER = LoggerFactory.getLogger(IncomingCalls.class);
    private static final int CAUSE_CONGESTION = 34;
    private static final int CAUSE_INVALID_MESSAGE = 95;
    private static final long MIN_WARNING_INTERVAL_MICROS = 1_000_000;

    private final Trunk trunk;

    /** The ordinal of each unfinished creation, in ascending order. */
    private final SequencedMap<Leg, Long> ordinalsByPendingLeg = new LinkedHashMap<>();

    /** By leg id, in the order of their arrival. */
    private final SequencedMap<String, UnclaimedLeg> unclaimedLegs = new LinkedHashMap<>();

    private long creationCount;
    private long nextWarningMicros;

    IncomingCalls(Trunk trunk) {
        this.trunk = trunk;
    }

    int getPendingCount() {
        return ordinalsByPendingLeg.size();
    }

    void startCreation(Leg leg) {
        ordinalsByPendingLeg.put(leg, creationCount++);
    }

    void addUnclaimedLeg(TrunkLeg link) {
        unclaimedLegs.putIfAbsent(link.getLegId(), new UnclaimedLeg(link, creationCount));
        hangUpOrphans();
    }

    void finishCreation(Leg leg, @Nullable CommandResult result, @Nullable Throwable error) {
        ordinalsByPendingLeg.remove(leg);
        TrunkLeg link = result == null ? null : claimLink(result);
        if (link == null) {
            leg.releaseLocally(selectCause(error));
        } else {
            trunk.attachLeg(leg, link);
        }
        hangUpOrphans();
    }

    private @Nullable TrunkLeg claimLink(CommandResult result) {
        UnclaimedLeg unclaimed = unclaimedLegs.remove(result.getLegId());
        return unclaimed == null
                ? trunk.getClient().registerLeg(result.getCallId(), result.getLegId())
                : unclaimed.link;
    }

    private int selectCause(@Nullable Throwable error) {
        if (error == null) {
            return Leg.CAUSE_TEMPORARY_FAILURE;
        }
        Throwable cause = error.getCause() instanceof CallswitchException ? error.getCause() : error;
        if (trunk.getWallMicros() >= nextWarningMicros) {
            nextWarningMicros = trunk.getWallMicros() + MIN_WARNING_INTERVAL_MICROS;
            LOGGER.warn("Cannot create an incoming call: {}", cause.getMessage());
        }
        return switch (cause instanceof CallswitchException failure ? failure.getCode() : "") {
            case "overloaded" -> CAUSE_CONGESTION;
            case "invalid_request", "request_too_large" -> CAUSE_INVALID_MESSAGE;
            default -> Leg.CAUSE_TEMPORARY_FAILURE;
        };
    }

    private void hangUpOrphans() {
        long oldestOrdinal = ordinalsByPendingLeg.isEmpty()
                ? creationCount
                : ordinalsByPendingLeg.firstEntry().getValue();
        while (!unclaimedLegs.isEmpty() && unclaimedLegs.firstEntry().getValue().creationCount <= oldestOrdinal) {
            TrunkLeg link = unclaimedLegs.pollFirstEntry().getValue().link;
            if (link.canSignal()) {
                trunk.getClient()
                        .sendSignal(
                                link,
                                Signal.newBuilder().setType(Signal.Type.HANGUP).setCause(Leg.CAUSE_TEMPORARY_FAILURE));
            }
        }
    }

    /** {@code creationCount} creations had started when the first directive of {@code link} arrived. */
    private record UnclaimedLeg(TrunkLeg link, long creationCount) {}
}
