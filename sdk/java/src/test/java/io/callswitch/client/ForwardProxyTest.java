package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Filter;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpServerCodec;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first node is a forward proxy, and then the gateway at the end of its tunnel. No resolver knows that gateway's name. */
class ForwardProxyTest extends ScriptedCluster {
    private final ClientBuilder builder = configureClient()
            .gatewayUrls("http://gateway.invalid:7400")
            .proxySelector(ProxySelector.of(InetSocketAddress.createUnresolved(
                    "127.0.0.1", first.getUrl().getPort())));

    @Test
    void sendsARequestThroughATunnel() throws Exception {
        try (var client = builder.build()) {
            var subscription = client.getSubscriptions().getSubscription("billing");
            acceptTunnel();
            first.takeRequest().respond(200, "{'name':'billing'}");

            assertThat(subscription.join().getName()).isEqualTo("billing");
        }
    }

    @ParameterizedTest
    @EnumSource
    void streamsThroughATunnel(StreamTransport transport) throws Exception {
        try (var client = builder.build()) {
            var consumer = client.consumeEvents(Filter.ALL).transport(transport).start(event -> {});
            acceptTunnel();
            first.takeRequest().startStream(0, 0).sendMessages(formatEvent(1));

            waitUntil(() -> consumer.getProcessedOffset() == 1);
        }
    }

    @Test
    void repeatsARequestThatIsNotIdempotentAfterARefusedTunnel() throws Exception {
        try (var client = builder.build()) {
            var seek = client.getSubscriptions().seekSubscription("billing", 5);
            first.takeRequest().respond(503, "{}");
            acceptTunnel();
            first.takeRequest().respond(200, "{'acked_offset':5}");

            assertThat(seek.join().getAckedOffset()).isEqualTo(5);
        }
    }

    private void acceptTunnel() throws InterruptedException {
        Exchange tunnel = first.takeRequest();
        assertThat(tunnel.getLine()).isEqualTo("CONNECT gateway.invalid:7400");
        assertThat(tunnel.request().headers().contains("authorization")).isFalse();
        tunnel.channel().pipeline().replace(HttpServerCodec.class, "codec", new HttpServerCodec());
        tunnel.channel()
                .pipeline()
                .firstContext()
                .writeAndFlush(Unpooled.copiedBuffer("HTTP/1.1 200 OK\r\n\r\n", StandardCharsets.US_ASCII))
                .sync();
    }
}
