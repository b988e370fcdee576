package io.callswitch.calls.encoding;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.WirePlayback;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a {@link Directive} from an encoded call and leg. */
public final class DirectiveWriter {
    private static final int USUAL_DIRECTIVE_BYTES = 112;

    private DirectiveWriter() {}

    public static ByteString encodeDirective(
            WireCall call,
            WireLeg leg,
            Directive.State state,
            boolean recording,
            List<WirePlayback> playbacks,
            @Nullable WireLeg peer) {
        var output = new WireWriter(USUAL_DIRECTIVE_BYTES);
        output.copyField(Directive.LEG_ID_FIELD_NUMBER, leg, Leg.LEG_ID_FIELD_NUMBER);
        writeCommonFields(output, call, leg, state);
        output.writeBoolean(Directive.MUTED_FIELD_NUMBER, leg.isMuted());
        output.writeBoolean(Directive.RECORDING_FIELD_NUMBER, recording);
        for (int index = 0; index < playbacks.size(); index++) {
            writePlayback(output, playbacks.get(index));
        }
        output.writeBoolean(Directive.MASK_DIGITS_FIELD_NUMBER, leg.isMasked());
        output.copyField(Directive.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, leg, Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER);
        output.copyField(Directive.ROLE_FIELD_NUMBER, leg, Leg.ROLE_FIELD_NUMBER);
        output.copyField(Directive.SENT_DIGIT_COUNT_FIELD_NUMBER, leg, Leg.SENT_DIGIT_COUNT_FIELD_NUMBER);
        output.copyField(Directive.SENT_DIGITS_FIELD_NUMBER, leg, Leg.SENT_DIGITS_FIELD_NUMBER);
        output.writeString(
                Directive.GATHER_ID_FIELD_NUMBER, leg.getCountingGather().getGatherId());
        output.writeVarint(Directive.EPOCH_FIELD_NUMBER, leg.getEpoch());
        if (leg.getLastSignalSequence() == 0 && leg.getInstanceId() == InstanceKey.OLDEST) {
            output.copyField(Directive.CREATED_AT_MICROS_FIELD_NUMBER, leg, Leg.CREATED_AT_MICROS_FIELD_NUMBER);
        }
        output.copyField(Directive.HEADERS_FIELD_NUMBER, leg, Leg.HEADERS_FIELD_NUMBER);
        output.copyField(Directive.MEDIA_FIELD_NUMBER, leg, Leg.MEDIA_FIELD_NUMBER);
        if (peer != null) {
            writePeer(output, peer);
        }
        return output.toByteString();
    }

    /** {@code leg} is the billed leg of {@code hangup}. */
    public static ByteString encodeRelease(WireCall call, WireLeg leg, long epoch, WireEvent hangup) {
        var output = new WireWriter(USUAL_DIRECTIVE_BYTES);
        output.copyField(Directive.LEG_ID_FIELD_NUMBER, hangup, Event.LEG_ID_FIELD_NUMBER);
        writeCommonFields(output, call, leg, Directive.State.RELEASE);
        output.writeVarint(Directive.CAUSE_FIELD_NUMBER, hangup.getHangupCause());
        output.writeVarint(
                Directive.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER,
                Math.max(leg.getLastSignalSequence(), hangup.getSignalSequence()));
        output.writeVarint(Directive.EPOCH_FIELD_NUMBER, epoch);
        return output.toByteString();
    }

    private static void writeCommonFields(WireWriter output, WireCall call, WireLeg leg, Directive.State state) {
        output.writeVarint(Directive.VERSION_FIELD_NUMBER, call.getDirectiveVersion());
        output.copyField(Directive.CALL_ID_FIELD_NUMBER, call, CallState.CALL_ID_FIELD_NUMBER);
        output.writeVarint(Directive.STATE_FIELD_NUMBER, state.getNumber());
        output.copyField(Directive.INBOUND_FIELD_NUMBER, leg, Leg.INBOUND_FIELD_NUMBER);
        output.copyField(Directive.FROM_FIELD_NUMBER, leg, Leg.FROM_FIELD_NUMBER);
        output.copyField(Directive.TO_FIELD_NUMBER, leg, Leg.TO_FIELD_NUMBER);
        output.copyField(Directive.AGENT_ID_FIELD_NUMBER, leg, Leg.AGENT_ID_FIELD_NUMBER);
    }

    private static void writePeer(WireWriter output, WireLeg peer) {
        int start = output.beginMessage(Directive.PEER_FIELD_NUMBER);
        output.copyField(Directive.Peer.LEG_ID_FIELD_NUMBER, peer, Leg.LEG_ID_FIELD_NUMBER);
        output.copyField(Directive.Peer.HEADERS_FIELD_NUMBER, peer, Leg.HEADERS_FIELD_NUMBER);
        output.copyField(Directive.Peer.MEDIA_FIELD_NUMBER, peer, Leg.MEDIA_FIELD_NUMBER);
        output.writeBoolean(Directive.Peer.MUTED_FIELD_NUMBER, peer.isMuted());
        output.endContent(start);
    }

    private static void writePlayback(WireWriter output, WirePlayback playback) {
        int start = output.beginMessage(Directive.PLAYBACKS_FIELD_NUMBER);
        output.copyField(Directive.Playback.PLAYBACK_ID_FIELD_NUMBER, playback, Playback.PLAYBACK_ID_FIELD_NUMBER);
        output.copyField(Directive.Playback.MEDIA_FIELD_NUMBER, playback, Playback.MEDIA_FIELD_NUMBER);
        output.copyField(Directive.Playback.TEXT_FIELD_NUMBER, playback, Playback.TEXT_FIELD_NUMBER);
        output.copyField(Directive.Playback.LOOP_FIELD_NUMBER, playback, Playback.LOOP_FIELD_NUMBER);
        output.endContent(start);
    }
}
