package io.callswitch.calls;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.wire.WireMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encoded {@link CallState}. */
public final class WireCall extends WireMessage {
    public static final int LAST_FIELD = CallState.TENANT_FIELD_NUMBER;

    /** The result of {@link #getNextDeadlineMicros} for a call with no timer. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    private final long number;
    private @Nullable List<WireLeg> legs;
    private @Nullable List<WirePlayback> playbacks;

    /** {@code number} is the number in the call's id. */
    public WireCall(WireMessage state, long number) {
        super(state);
        this.number = number;
    }

    public WireCall(WireMessage state) {
        this(state, CallIds.parseCallNumber(state.getString(CallState.CALL_ID_FIELD_NUMBER)));
    }

    public static WireCall encodeState(CallState state) {
        return new WireCall(new WireMessage(state.toByteArray(), 0, state.getSerializedSize(), LAST_FIELD));
    }

    public CallState decodeState() {
        return parseMessage(CallState.parser());
    }

    public long getNumber() {
        return number;
    }

    public String getCallId() {
        return getString(CallState.CALL_ID_FIELD_NUMBER);
    }

    public String getTenant() {
        return getString(CallState.TENANT_FIELD_NUMBER);
    }

    /** Like {@link Tenants#canAccess}, with no decoding. */
    public boolean isVisibleTo(String senderTenant) {
        return matchesAscii(CallState.TENANT_FIELD_NUMBER, senderTenant) || senderTenant.equals(Tenants.ALL);
    }

    public long getSequence() {
        return getLong(CallState.SEQUENCE_FIELD_NUMBER);
    }

    public CallState.Status getStatus() {
        return CallState.Status.forNumber((int) getLong(CallState.STATUS_FIELD_NUMBER));
    }

    public boolean isActive() {
        return !hasField(CallState.STATUS_FIELD_NUMBER);
    }

    public boolean isConference() {
        return hasField(CallState.CONFERENCE_ID_FIELD_NUMBER);
    }

    public String getConferenceId() {
        return getString(CallState.CONFERENCE_ID_FIELD_NUMBER);
    }

    public List<String> getEndedInheritedLegIds() {
        return listStrings(CallState.ENDED_INHERITED_LEG_IDS_FIELD_NUMBER);
    }

    public List<Successor> getSuccessors() {
        return listElements(CallState.SUCCESSORS_FIELD_NUMBER, (bytes, offset) -> {
            var successor = new WireMessage(bytes, offset, CallState.Successor.LEG_IDS_FIELD_NUMBER);
            return new Successor(
                    successor.getString(CallState.Successor.CALL_ID_FIELD_NUMBER),
                    successor.listStrings(CallState.Successor.LEG_IDS_FIELD_NUMBER));
        });
    }

    public List<WireLeg> getLegs() {
        if (legs == null) {
            legs = listElements(CallState.LEGS_FIELD_NUMBER, WireLeg::new);
        }
        return legs;
    }

    /** Returns the leg, unless it has hung up or is not in this call. */
    public @Nullable WireLeg findLeg(String legId) {
        List<WireLeg> candidates = getLegs();
        for (int index = 0; index < candidates.size(); index++) {
            if (candidates.get(index).hasId(legId)) {
                return candidates.get(index);
            }
        }
        return null;
    }

    /** Returns the time from which {@link CallEngine#expireTimers} has an effect, or {@link #NO_DEADLINE}. */
    public long getNextDeadlineMicros() {
        long deadlineMicros = getEndDeadlineMicros();
        for (WireLeg leg : getLegs()) {
            deadlineMicros = Calls.selectEarlierDeadline(deadlineMicros, leg.getRingDeadlineMicros());
            deadlineMicros = Calls.selectEarlierDeadline(deadlineMicros, leg.getGatherDeadlineMicros());
        }
        return deadlineMicros == 0 ? NO_DEADLINE : deadlineMicros;
    }

    /** Returns the earlier of {@link #getNextDeadlineMicros} and {@link #getFallbackDueMicros}. */
    public long getNextTimerMicros() {
        return Calls.selectEarlierDeadline(getNextDeadlineMicros(), getFallbackDueMicros());
    }

    public boolean hasFallback() {
        return hasField(CallState.FALLBACK_FIELD_NUMBER);
    }

    public Fallback getFallback() {
        return parseField(CallState.FALLBACK_FIELD_NUMBER, Fallback.parser());
    }

    public long getFallbackAfterMillis() {
        return wrapFallback().getLong(Fallback.AFTER_MS_FIELD_NUMBER);
    }

    public boolean isFallbackRunning() {
        return wrapFallback().hasField(Fallback.RUNNING_FIELD_NUMBER);
    }

    private WireMessage wrapFallback() {
        return getMessage(CallState.FALLBACK_FIELD_NUMBER, Fallback.AWAITED_PLAYBACK_ID_FIELD_NUMBER);
    }

    /** Returns the time of the fallback's next step, or 0 while there is none or two parties are connected. */
    public long getFallbackDueMicros() {
        long deadlineMicros = getLong(CallState.FALLBACK_DEADLINE_MICROS_FIELD_NUMBER);
        return deadlineMicros == 0 || hasConnectedParties() ? 0 : deadlineMicros;
    }

    public boolean hasConnectedParties() {
        return Calls.filterLegs(getLegs(), leg -> leg.isParty() && leg.isAnswered())
                        .size()
                >= 2;
    }

    public List<String> getLegIds() {
        var legIds = new ArrayList<String>(getLegs().size());
        for (WireLeg leg : getLegs()) {
            legIds.add(leg.getLegId());
        }
        return legIds;
    }

    public List<String> getAgentIds() {
        return Calls.collectAgentIds(getLegs(), WireLeg::getAgentId);
    }

    public String getInteractionId() {
        return getString(CallState.INTERACTION_ID_FIELD_NUMBER);
    }

    /** Returns the encoded size of the attributes. */
    int getAttributeBytes() {
        return getFieldBytes(CallState.ATTRIBUTES_FIELD_NUMBER);
    }

    /** Returns the encoded size of the interaction id, the queue and the legs' agents, which every event repeats. */
    int getEventLabelBytes() {
        int byteCount =
                getFieldBytes(CallState.INTERACTION_ID_FIELD_NUMBER) + getFieldBytes(CallState.QUEUE_FIELD_NUMBER);
        for (WireLeg leg : getLegs()) {
            byteCount += leg.getFieldBytes(Leg.AGENT_ID_FIELD_NUMBER);
        }
        return byteCount;
    }

    public int getCreatedLegCount() {
        return (int) getLong(CallState.CREATED_LEG_COUNT_FIELD_NUMBER);
    }

    public long getDirectiveVersion() {
        return getLong(CallState.DIRECTIVE_VERSION_BASE_FIELD_NUMBER) + getSequence();
    }

    public String getFrom() {
        return getString(CallState.FROM_FIELD_NUMBER);
    }

    public String getTo() {
        return getString(CallState.TO_FIELD_NUMBER);
    }

    public boolean isFromCustomer() {
        return hasField(CallState.FROM_CUSTOMER_FIELD_NUMBER);
    }

    /** Returns false for a call that is a conference only because a monitor or whisperer joined it. */
    public boolean isPartyConference() {
        return isConference() && !hasField(CallState.SUPERVISED_FIELD_NUMBER);
    }

    public List<WireLeg> listParties() {
        return Calls.filterLegs(getLegs(), WireLeg::isParty);
    }

    /** Returns the field of an encoded {@link CallState} that has the customer's number. */
    public static int selectCallerField(WireMessage call) {
        return call.hasField(CallState.CALLER_FIELD_NUMBER)
                ? CallState.CALLER_FIELD_NUMBER
                : CallState.FROM_FIELD_NUMBER;
    }

    public String getCaller() {
        return getString(selectCallerField(this));
    }

    public String getQueue() {
        return getString(CallState.QUEUE_FIELD_NUMBER);
    }

    public boolean hasQueueStay() {
        return hasField(CallState.QUEUE_STAY_FIELD_NUMBER);
    }

    public QueueStay getQueueStay() {
        return parseField(CallState.QUEUE_STAY_FIELD_NUMBER, QueueStay.parser());
    }

    public boolean hasRecording() {
        return hasField(CallState.RECORDING_FIELD_NUMBER);
    }

    public Recording getRecording() {
        return parseField(CallState.RECORDING_FIELD_NUMBER, Recording.parser());
    }

    public List<WirePlayback> getPlaybacks() {
        if (playbacks == null) {
            playbacks = listElements(CallState.PLAYBACKS_FIELD_NUMBER, WirePlayback::new);
        }
        return playbacks;
    }

    public @Nullable WirePlayback findPlayback(String playbackId) {
        for (WirePlayback playback : getPlaybacks()) {
            if (playback.hasId(playbackId)) {
                return playback;
            }
        }
        return null;
    }

    public long getEndDeadlineMicros() {
        return getLong(CallState.END_DEADLINE_MICROS_FIELD_NUMBER);
    }

    public long getConnectedThroughMicros() {
        return getLong(CallState.CONNECTED_THROUGH_MICROS_FIELD_NUMBER);
    }

    public long getRingingThroughMicros() {
        return getLong(CallState.RINGING_THROUGH_MICROS_FIELD_NUMBER);
    }

    public CallState.ReleasePolicy getReleasePolicy() {
        return CallState.ReleasePolicy.forNumber((int) getLong(CallState.RELEASE_POLICY_FIELD_NUMBER));
    }
}
