package io.callswitch.trunk;

import io.callswitch.protocol.proto.Header;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leg's whole desired state. An absent string is empty.
 *
 * @param media the media description that the switch has saved for this leg
 * @param peer the leg with which this one exchanges audio, if any leg of the call has headers or media
 * @param role {@code participant}, {@code monitor}, {@code whisper} or {@code barge}
 * @param cause the Q.850 cause of a {@link State#RELEASE}
 */
public record Directive(
        State state,
        String from,
        String to,
        String agentId,
        Map<String, String> headers,
        String media,
        @Nullable Peer peer,
        boolean muted,
        String role,
        int cause) {
    /** What the phone should be doing. An inbound phone waits in {@code RING}, and an outbound one rings. */
    public enum State {
        RING,
        CONNECT,
        HOLD,
        RELEASE
    }

    /** The other end of a leg's audio. It may belong to another instance or trunk. */
    public record Peer(String legId, Map<String, String> headers, String media, boolean muted) {}

    static Directive convertMessage(io.callswitch.protocol.proto.Directive message) {
        var peer = message.getPeer();
        return new Directive(
                State.valueOf(message.getState().name()),
                message.getFrom(),
                message.getTo(),
                message.getAgentId(),
                convertHeaders(message.getHeadersList()),
                message.getMedia(),
                message.hasPeer()
                        ? new Peer(
                                peer.getLegId(),
                                convertHeaders(peer.getHeadersList()),
                                peer.getMedia(),
                                peer.getMuted())
                        : null,
                message.getMuted(),
                message.getRole().name().toLowerCase(Locale.ROOT),
                message.getCause());
    }

    static Directive createRelease(int cause) {
        return new Directive(State.RELEASE, "", "", "", Map.of(), "", null, false, "participant", cause);
    }

    private static Map<String, String> convertHeaders(List<Header> headers) {
        Map<String, String> valuesByName = new LinkedHashMap<>();
        headers.forEach(header -> valuesByName.put(header.getName(), header.getValue()));
        return Collections.unmodifiableMap(valuesByName);
    }
}
