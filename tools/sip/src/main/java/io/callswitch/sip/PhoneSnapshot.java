package io.callswitch.sip;

import tools.jackson.databind.json.JsonMapper;

/** An established dialog in which nothing is in progress, as one instance hands it to another. */
record PhoneSnapshot(DialogChannel.Snapshot channel, MediaSession.Snapshot media, boolean holding, String peerLegId) {
    static PhoneSnapshot decodeState(byte[] state) {
        return JsonMapper.shared().readValue(state, PhoneSnapshot.class);
    }

    byte[] encodeState() {
        return JsonMapper.shared().writeValueAsBytes(this);
    }
}
