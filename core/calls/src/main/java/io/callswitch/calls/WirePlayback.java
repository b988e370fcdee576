package io.callswitch.calls;

import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireMessage;

/** An encoded {@link Playback}. */
final class WirePlayback extends WireMessage {
    static final int LAST_FIELD = Playback.TEXT_FIELD_NUMBER;

    WirePlayback(byte[] bytes, int fieldOffset) {
        super(bytes, fieldOffset, LAST_FIELD);
    }

    WirePlayback(WireMessage playback) {
        super(playback);
    }

    String getPlaybackId() {
        return getString(Playback.PLAYBACK_ID_FIELD_NUMBER);
    }

    boolean hasId(String playbackId) {
        return matchesAscii(Playback.PLAYBACK_ID_FIELD_NUMBER, playbackId);
    }

    String getLegId() {
        return getString(Playback.LEG_ID_FIELD_NUMBER);
    }

    boolean isForWholeCall() {
        return !hasField(Playback.LEG_ID_FIELD_NUMBER);
    }

    boolean isAudible(String legId) {
        return isForWholeCall() || matchesAscii(Playback.LEG_ID_FIELD_NUMBER, legId);
    }
}
