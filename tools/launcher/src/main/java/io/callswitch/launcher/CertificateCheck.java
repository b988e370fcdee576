package io.callswitch.launcher;

import io.callswitch.transport.Failures;
import io.callswitch.transport.TlsFiles;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;

/** Tests an operator's TLS files with an in-memory handshake, so that a mistake shows before any node starts. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** Throws a {@link LaunchException} unless {@code files} work at both ends of a peer connection to {@code node}. */
    static void verifyIdentity(TlsFiles files, NodePlan node) {
        try {
            runHandshake(files, node);
        } catch (DecoderException | UncheckedIOException exception) {
            throw new LaunchException(
                    ("The certificate %s does not work for %s. It must be unexpired, name the host %s, allow server and"
                                    + " client authentication, match the key %s and chain to %s. The cause is: %s")
                            .formatted(
                                    files.certificate(),
                                    node.id(),
                                    node.host(),
                                    files.privateKey(),
                                    files.caCertificate(),
                                    Failures.getRootCauseMessage(exception)),
                    exception);
        }
    }

    private static void runHandshake(TlsFiles files, NodePlan node) {
        var allocator = UnpooledByteBufAllocator.DEFAULT;
        var server = createChannel(files.createServerContext(ClientAuth.REQUIRE).newHandler(allocator));
        var client = createChannel(files.createClientContext().newHandler(allocator, node.host(), node.peerPort()));
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static EmbeddedChannel createChannel(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler);
    }

    private static void transferMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<Object>readOutbound());
        }
    }
}
