package io.callswitch.transport.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Release;
import io.callswitch.transport.Hmac;
import io.callswitch.transport.proto.PeerHello;
import io.callswitch.transport.proto.PeerProof;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Mutual authentication by a shared secret. The sides exchange hellos and then proofs, the dialer first, so a listener
 * sends its proof only to an authenticated dialer. A proof covers both nonces and the signer's side, so it cannot be replayed or reflected.
 */
final class Handshake {
    static final int PROTOCOL_VERSION = 2;
    static final int MAX_FRAME_BYTES = 1024;

    private final PeerCredentials credentials;
    private final @Nullable String dialedId;
    private final PeerHello localHello;
    private @Nullable PeerHello remoteHello;

    /** {@code dialedId} is null on the listener's side. */
    Handshake(PeerCredentials credentials, PeerFormats formats, String processId, @Nullable String dialedId) {
        this.credentials = credentials;
        this.dialedId = dialedId;
        this.localHello = PeerHello.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setClusterId(credentials.clusterId())
                .setPeerId(credentials.peerId())
                .setProcessId(processId)
                .setTrunkKeyVersion(credentials.secrets().get() instanceof TrunkKey key ? key.version() : 0)
                .setNonce(UUID.randomUUID().toString())
                .setReleaseVersion(formats.getLocalRelease().version())
                .setMinFormat(formats.getLocalRelease().minFormat())
                .setMaxFormat(formats.getLocalRelease().maxFormat())
                .setActiveFormat(formats.getActiveFormat())
                .build();
    }

    boolean isDialer() {
        return dialedId != null;
    }

    PeerHello getRemoteHello() {
        return Objects.requireNonNull(remoteHello);
    }

    Release getRemoteRelease() {
        PeerHello hello = getRemoteHello();
        return new Release(hello.getReleaseVersion(), hello.getMinFormat(), hello.getMaxFormat());
    }

    void start(Consumer<MessageLite> output) {
        if (isDialer()) {
            output.accept(localHello);
        }
    }

    /** Handles the peer's next frame, and returns true once the peer is authenticated. */
    boolean handleFrame(ByteBuffer payload, Consumer<MessageLite> output) throws IOException {
        if (remoteHello == null) {
            remoteHello = PeerHello.parseFrom(payload);
            validateHello(remoteHello);
            output.accept(isDialer() ? createProof(true) : createAnswer(remoteHello));
            return false;
        }
        if (!haveCommonSignature(createProof(!isDialer()), PeerProof.parseFrom(payload))) {
            throw new ProtocolException(remoteHello.getPeerId() + " has a different secret");
        }
        if (!isDialer()) {
            output.accept(createProof(false));
        }
        return true;
    }

    /** Lets an older dialer authenticate, so that only a real peer can be reported as incompatible. */
    private PeerHello createAnswer(PeerHello dialerHello) {
        int activeFormat = localHello.getActiveFormat();
        if (getRemoteRelease().supportsFormat(activeFormat)) {
            // A trunk refuses a format above its own max_format, even one that does not affect it.
            activeFormat = Math.min(activeFormat, dialerHello.getMaxFormat());
        }
        return localHello.toBuilder()
                .setActiveFormat(activeFormat)
                .setProtocolVersion(Math.min(PROTOCOL_VERSION, dialerHello.getProtocolVersion()))
                .build();
    }

    private void validateHello(PeerHello hello) throws ProtocolException {
        requireEqual("cluster id", credentials.clusterId(), hello.getClusterId());
        if (dialedId != null) {
            requireEqual("peer id", dialedId, hello.getPeerId());
        }
        if (hello.getPeerId().equals(credentials.peerId())) {
            throw new ProtocolException("the peer has this process's id " + hello.getPeerId());
        }
    }

    private static void requireEqual(String name, Object expected, Object actual) throws ProtocolException {
        if (!expected.equals(actual)) {
            throw new ProtocolException("expected " + name + " " + expected + ", but the peer has " + actual);
        }
    }

    private PeerProof createProof(boolean ofDialer) throws ProtocolException {
        List<PeerHello> hellos =
                isDialer() ? List.of(localHello, getRemoteHello()) : List.of(getRemoteHello(), localHello);
        List<String> fields = new ArrayList<>(List.of(ofDialer ? "dialer" : "listener", credentials.clusterId()));
        hellos.forEach(hello -> fields.addAll(List.of(hello.getPeerId(), hello.getProcessId(), hello.getNonce())));
        PeerHello dialer = hellos.getFirst();
        PeerProof.Builder proof = PeerProof.newBuilder();
        for (String secret :
                credentials.secrets().get().getHandshakeSecrets(dialer.getPeerId(), dialer.getTrunkKeyVersion())) {
            proof.addSignatures(ByteString.copyFrom(Hmac.signFields(secret, fields)));
        }
        return proof.build();
    }

    private static boolean haveCommonSignature(PeerProof expected, PeerProof actual) {
        return expected.getSignaturesList().stream()
                .anyMatch(signature -> actual.getSignaturesList().stream()
                        .anyMatch(other -> MessageDigest.isEqual(signature.toByteArray(), other.toByteArray())));
    }
}
