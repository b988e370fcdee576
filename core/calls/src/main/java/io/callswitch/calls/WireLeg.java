package io.callswitch.calls;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.Adoption;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireReader;

/** An encoded {@link Leg}. */
public final class WireLeg extends WireMessage {
    public static final int LAST_FIELD = Leg.ADOPTION_FIELD_NUMBER;

    WireLeg(byte[] bytes, int fieldOffset) {
        super(bytes, fieldOffset, LAST_FIELD);
    }

    public WireLeg(WireMessage leg) {
        super(leg);
    }

    public boolean hasId(String legId) {
        return matchesAscii(Leg.LEG_ID_FIELD_NUMBER, legId);
    }

    public String getLegId() {
        return getString(Leg.LEG_ID_FIELD_NUMBER);
    }

    public String getTrunk() {
        return getString(Leg.TRUNK_FIELD_NUMBER);
    }

    public boolean hasTrunk(String trunk) {
        return matchesAscii(Leg.TRUNK_FIELD_NUMBER, trunk) || getTrunk().equals(trunk);
    }

    public long getInstanceId() {
        return getLong(Leg.INSTANCE_ID_FIELD_NUMBER);
    }

    public InstanceKey getInstance() {
        return new InstanceKey(getTrunk(), getInstanceId());
    }

    public boolean hasInstance(InstanceKey instance) {
        return getInstanceId() == instance.id() && hasTrunk(instance.trunk());
    }

    /** Returns the default instance, whose epoch is 0, if the leg was never adopted. */
    public Adoption getAdoption() {
        return hasField(Leg.ADOPTION_FIELD_NUMBER)
                ? parseField(Leg.ADOPTION_FIELD_NUMBER, Adoption.parser())
                : Adoption.getDefaultInstance();
    }

    public long getEpoch() {
        return getAdoption().getEpoch();
    }

    public long getLastSignalSequence() {
        return getLong(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER);
    }

    public Leg.State getState() {
        return Leg.State.forNumber((int) getLong(Leg.STATE_FIELD_NUMBER));
    }

    /** Returns the billed time of the last signal that changed the state, or else the creation. */
    public long getLastActivityMicros() {
        return Math.max(getLong(Leg.CREATED_AT_MICROS_FIELD_NUMBER), getLong(Leg.SIGNALED_AT_MICROS_FIELD_NUMBER));
    }

    public boolean isAnswered() {
        return Calls.isAnswered(getState());
    }

    boolean isHeld() {
        return getState() == Leg.State.HELD;
    }

    boolean hasEndpointDetails() {
        return hasField(Leg.HEADERS_FIELD_NUMBER) || hasField(Leg.MEDIA_FIELD_NUMBER);
    }

    public boolean isInbound() {
        return hasField(Leg.INBOUND_FIELD_NUMBER);
    }

    /** Returns whether the leg's end would mean that a dialed phone was busy or did not answer. */
    public boolean isUnansweredTarget() {
        return !isInbound() && !isAnswered();
    }

    /** Returns whether every other leg can hear this one, unlike a monitor or a whisperer. */
    public boolean isParty() {
        return isPartyRole(getRole());
    }

    public static boolean isPartyRole(ConferenceRole role) {
        return role == ConferenceRole.PARTICIPANT || role == ConferenceRole.BARGE;
    }

    public boolean isDialed() {
        return hasField(Leg.DIALED_FIELD_NUMBER);
    }

    public boolean isKeptAlone() {
        return hasField(Leg.KEEP_ALONE_FIELD_NUMBER);
    }

    /** Returns the number of the leg's own phone. */
    public String getPhoneNumber() {
        return getString(isInbound() ? Leg.FROM_FIELD_NUMBER : Leg.TO_FIELD_NUMBER);
    }

    public boolean hasAgent() {
        return hasField(Leg.AGENT_ID_FIELD_NUMBER);
    }

    String getAgentId() {
        return getString(Leg.AGENT_ID_FIELD_NUMBER);
    }

    public boolean isMuted() {
        return hasField(Leg.MUTED_FIELD_NUMBER);
    }

    public ConferenceRole getRole() {
        return ConferenceRole.forNumber((int) getLong(Leg.ROLE_FIELD_NUMBER));
    }

    public long getRingDeadlineMicros() {
        return getLong(Leg.RING_DEADLINE_MICROS_FIELD_NUMBER);
    }

    /** Returns the latest of the times at which the leg was created, rang and was answered. */
    public long getLastSetUpMicros() {
        return Math.max(
                getLong(Leg.CREATED_AT_MICROS_FIELD_NUMBER),
                Math.max(getLong(Leg.RINGING_AT_MICROS_FIELD_NUMBER), getAnsweredAtMicros()));
    }

    /** Returns the time of the answer for the bill, or 0. */
    public long getAnsweredAtMicros() {
        return getLong(
                hasField(Leg.SIGNALED_ANSWER_MICROS_FIELD_NUMBER)
                        ? Leg.SIGNALED_ANSWER_MICROS_FIELD_NUMBER
                        : Leg.ANSWERED_AT_MICROS_FIELD_NUMBER);
    }

    /** Returns the time of an answer signal that an {@code answer} command overtook, or 0. */
    public long getSignaledAnswerMicros() {
        return getLong(Leg.SIGNALED_ANSWER_MICROS_FIELD_NUMBER);
    }

    public boolean hasIncompleteHolds() {
        return hasField(Leg.HOLDS_INCOMPLETE_FIELD_NUMBER);
    }

    public RecentHolds getRecentHolds() {
        return hasField(Leg.RECENT_HOLDS_FIELD_NUMBER)
                ? parseField(Leg.RECENT_HOLDS_FIELD_NUMBER, RecentHolds.parser())
                : RecentHolds.getDefaultInstance();
    }

    public long getHeldAtMicros() {
        return getLong(Leg.HELD_AT_MICROS_FIELD_NUMBER);
    }

    public long getHoldMicros() {
        return getLong(Leg.HOLD_MICROS_FIELD_NUMBER);
    }

    public WireReader readRecentHolds() {
        return createReader(Leg.RECENT_HOLDS_FIELD_NUMBER);
    }

    public long getUnmaskedAtMicros() {
        return getLong(Leg.UNMASKED_AT_MICROS_FIELD_NUMBER);
    }

    public long getMaskingEndedAtMicros() {
        return getLong(Leg.MASKING_ENDED_AT_MICROS_FIELD_NUMBER);
    }

    public long getCreatedAtMicros() {
        return getLong(Leg.CREATED_AT_MICROS_FIELD_NUMBER);
    }

    public boolean hasUnreliableClock() {
        return hasField(Leg.CLOCK_UNRELIABLE_FIELD_NUMBER);
    }

    public long getUnmaskedVersion() {
        return getLong(Leg.UNMASKED_VERSION_FIELD_NUMBER);
    }

    public long getHoldCommandVersion() {
        return getLong(Leg.HOLD_COMMAND_VERSION_FIELD_NUMBER);
    }

    public long getClockCorrectionMicros() {
        return getLong(Leg.CLOCK_CORRECTION_MICROS_FIELD_NUMBER);
    }

    public long getSentDigitCount() {
        return getLong(Leg.SENT_DIGIT_COUNT_FIELD_NUMBER);
    }

    String getSentDigits() {
        return getString(Leg.SENT_DIGITS_FIELD_NUMBER);
    }

    public Leg decodeLeg() {
        return parseMessage(Leg.parser());
    }

    public boolean hasGather() {
        return hasField(Leg.GATHER_FIELD_NUMBER);
    }

    public Gather getGather() {
        return hasGather() ? parseField(Leg.GATHER_FIELD_NUMBER, Gather.parser()) : Gather.getDefaultInstance();
    }

    /** Returns the earlier of the gather's two deadlines, or 0 without a gather. */
    public long getGatherDeadlineMicros() {
        Gather gather = getGather();
        return Calls.selectEarlierDeadline(gather.getDeadlineMicros(), gather.getDigitDeadlineMicros());
    }

    public boolean hasMasking() {
        return hasField(Leg.MASKING_FIELD_NUMBER);
    }

    Gather getMasking() {
        return parseField(Leg.MASKING_FIELD_NUMBER, Gather.parser());
    }

    /** Returns the gather that counts the leg's digits, whether it runs or only masks. A leg never has both. */
    public Gather getCountingGather() {
        return hasMasking() ? getMasking() : getGather();
    }

    /** Returns whether the leg's digits and speech must not be saved. */
    public boolean isMasked() {
        return (hasGather() || hasMasking()) && getCountingGather().getSensitive();
    }
}
