package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.transport.HostPort;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class RelayedConnectionTest {
    @Test
    void releasesBytesOfDialerThatClosesWhileItsLinkIsCut() {
        try (var relays = new LinkRelays()) {
            relays.setIsolated("dialer", /* isolated= */ true);
            var route = relays.new Route("dialer", "listener", new HostPort("127.0.0.1", 1), /* sitePath= */ null);
            var socket = new EmbeddedChannel();
            new RelayedConnection(route, socket).updateSockets();
            ByteBuf request = Unpooled.buffer().writeByte(7);

            socket.writeInbound(request);
            socket.finishAndReleaseAll();

            assertThat(request.refCnt()).isZero();
        }
    }
}
