package io.callswitch.calls;

import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;

/** An encoded {@link Playback}. */
public final class WirePlayback extends WireMessage {
    static final int LAST_FIELD = Playback.LOOP_FIELD_NUMBER;

    private static final int USUAL_ID_BYTES = 64;

    WirePlayback(byte[] bytes, int fieldOffset) {
        super(bytes, fieldOffset, LAST_FIELD);
    }

    WirePlayback(WireMessage playback) {
        super(playback);
    }

    public static WirePlayback encodePlayback(String playbackId, Command command) {
        var output = new WireWriter(
                USUAL_ID_BYTES + command.getMedia().length() + command.getText().length());
        output.writeString(Playback.PLAYBACK_ID_FIELD_NUMBER, playbackId);
        output.writeString(Playback.LEG_ID_FIELD_NUMBER, command.getLegId());
        output.writeString(Playback.MEDIA_FIELD_NUMBER, command.getMedia());
        output.writeString(Playback.TEXT_FIELD_NUMBER, command.getText());
        output.writeBoolean(Playback.LOOP_FIELD_NUMBER, command.getLoop());
        return new WirePlayback(output.wrapMessage(0, LAST_FIELD));
    }

    String getPlaybackId() {
        return getString(Playback.PLAYBACK_ID_FIELD_NUMBER);
    }

    boolean hasId(String playbackId) {
        return matchesAscii(Playback.PLAYBACK_ID_FIELD_NUMBER, playbackId);
    }

    public String getLegId() {
        return getString(Playback.LEG_ID_FIELD_NUMBER);
    }

    boolean isForWholeCall() {
        return !hasField(Playback.LEG_ID_FIELD_NUMBER);
    }

    public boolean isAudible(String legId) {
        return isForWholeCall() || matchesAscii(Playback.LEG_ID_FIELD_NUMBER, legId);
    }
}
