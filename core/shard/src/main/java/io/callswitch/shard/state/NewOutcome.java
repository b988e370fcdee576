package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.SavedOutcome;
import io.callswitch.shard.routing.RequestIds;

/**
 * The fields of a {@link SavedOutcome}.
 *
 * @param idTimeMicros the result of {@link RequestIds#parseTimeMicros}
 * @param body the result or rejection, or empty for a creation
 * @param keepsExpiredKeys whether a command to a conference was saved in format 4
 * @param addressKey the result of {@link AddressOutcomes#computeKey}
 */
public record NewOutcome(
        Kind kind,
        long key,
        int fingerprint,
        long callNumber,
        long conferenceNumber,
        long idTimeMicros,
        ByteString body,
        int applicationKey,
        boolean keepsExpiredKeys,
        long addressKey) {
    /** The scope of the request ids that create calls. */
    public static final long CREATION_SCOPE = 0;

    /** Returns the number of the call that stores the outcome, or {@link #CREATION_SCOPE}. */
    public long getScope() {
        return kind == Kind.CREATION ? CREATION_SCOPE : callNumber;
    }

    static NewOutcome readOutcome(WireReader input) {
        long key = input.readFixed64(SavedOutcome.KEY_FIELD_NUMBER);
        int fingerprint = (int) input.readVarint(SavedOutcome.FINGERPRINT_FIELD_NUMBER);
        long callNumber = input.readVarint(SavedOutcome.CALL_NUMBER_FIELD_NUMBER);
        long conferenceNumber = input.readVarint(SavedOutcome.CONFERENCE_NUMBER_FIELD_NUMBER);
        Kind kind = switch (input.peekField()) {
            case SavedOutcome.CREATION_ID_TIME_MICROS_FIELD_NUMBER -> Kind.CREATION;
            case SavedOutcome.REJECTION_FIELD_NUMBER -> Kind.REJECTION;
            default -> Kind.SUCCESS;
        };
        long idTimeMicros = input.readVarint(SavedOutcome.CREATION_ID_TIME_MICROS_FIELD_NUMBER);
        ByteString body = input.readBytes(
                kind == Kind.REJECTION ? SavedOutcome.REJECTION_FIELD_NUMBER : SavedOutcome.RESULT_FIELD_NUMBER);
        int applicationKey = (int) input.readVarint(SavedOutcome.APPLICATION_KEY_FIELD_NUMBER);
        long idTimeMillis = input.readVarint(SavedOutcome.COMMAND_ID_TIME_MILLIS_FIELD_NUMBER);
        boolean keepsExpiredKeys = input.readVarint(SavedOutcome.KEEPS_EXPIRED_KEYS_FIELD_NUMBER) != 0;
        long addressKey = input.readFixed64(SavedOutcome.ADDRESS_KEY_FIELD_NUMBER);
        ShardFormat.requireEnd("SavedOutcome", input);
        if (kind != Kind.CREATION) {
            idTimeMicros = idTimeMillis == 0 ? RequestIds.NO_TIME : idTimeMillis * 1000;
        }
        return new NewOutcome(
                kind,
                key,
                fingerprint,
                callNumber,
                conferenceNumber,
                idTimeMicros,
                body,
                applicationKey,
                keepsExpiredKeys,
                addressKey);
    }

    void writeOutcome(WireWriter output) {
        output.writeFixed64(SavedOutcome.KEY_FIELD_NUMBER, key);
        output.writeVarint(SavedOutcome.FINGERPRINT_FIELD_NUMBER, Integer.toUnsignedLong(fingerprint));
        output.writeVarint(SavedOutcome.CALL_NUMBER_FIELD_NUMBER, callNumber);
        output.writeVarint(SavedOutcome.CONFERENCE_NUMBER_FIELD_NUMBER, conferenceNumber);
        switch (kind) {
            case CREATION ->
                output.writeExplicitVarint(SavedOutcome.CREATION_ID_TIME_MICROS_FIELD_NUMBER, idTimeMicros);
            case SUCCESS -> output.writeContent(SavedOutcome.RESULT_FIELD_NUMBER, body);
            case REJECTION -> output.writeContent(SavedOutcome.REJECTION_FIELD_NUMBER, body);
        }
        output.writeVarint(SavedOutcome.APPLICATION_KEY_FIELD_NUMBER, Integer.toUnsignedLong(applicationKey));
        output.writeVarint(SavedOutcome.COMMAND_ID_TIME_MILLIS_FIELD_NUMBER, getCommandIdTimeMillis());
        output.writeVarint(SavedOutcome.KEEPS_EXPIRED_KEYS_FIELD_NUMBER, keepsExpiredKeys ? 1 : 0);
        output.writeFixed64(SavedOutcome.ADDRESS_KEY_FIELD_NUMBER, addressKey);
    }

    /** Returns the stored form of a success or rejection that is applied at {@code clockMicros}. */
    Outcome toOutcome(long clockMicros) {
        long idTimeMillis = getCommandIdTimeMillis();
        int idGroup = idTimeMillis == 0
                ? 0
                : DroppedIds.computeGroup(applicationKey, conferenceNumber != 0, idTimeMillis, clockMicros);
        return new Outcome(
                key, fingerprint, Outcome.toSeconds(clockMicros), kind == Kind.REJECTION, body, idGroup, idTimeMillis);
    }

    private long getCommandIdTimeMillis() {
        return kind == Kind.CREATION || idTimeMicros == RequestIds.NO_TIME ? 0 : idTimeMicros / 1000;
    }

    /** Whether a command created a call, succeeded or was rejected. */
    public enum Kind {
        CREATION,
        SUCCESS,
        REJECTION
    }
}
