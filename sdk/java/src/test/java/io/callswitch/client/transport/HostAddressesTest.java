package io.callswitch.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostAddressesTest {
    @Test
    void resolvesOffTheEventLoopAndTriesEveryAddress() throws Exception {
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> exchange.sendResponseHeaders(200, -1));
        server.start();
        var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var requests = new Requests(loops.next(), new Connector(NioSocketChannel.class, null, "secret"));
        List<Boolean> lookupsOnEventLoop = new CopyOnWriteArrayList<>();
        var endpoint = new Endpoint(
                URI.create("http://gateways.test:" + server.getAddress().getPort()), host -> {
                    lookupsOnEventLoop.add(requests.getEventLoop().inEventLoop());
                    if (lookupsOnEventLoop.size() == 1) {
                        throw new UnknownHostException(host);
                    }
                    return new InetAddress[] {
                        InetAddress.getAllByName("127.0.0.2")[0],
                        InetAddress.getAllByName("127.0.0.3")[0],
                        server.getAddress().getAddress()
                    };
                });
        var policy = new RetryPolicy(Duration.ofSeconds(30), Duration.ofSeconds(10), true);
        try {
            var response = requests.sendHttp(
                    EndpointGroup.createUniform(List.of(endpoint)), policy, HttpMethod.GET, "/", null);

            assertThat(response).succeedsWithin(policy.timeout());
            assertThat(lookupsOnEventLoop).hasSizeGreaterThan(1).containsOnly(false);
        } finally {
            requests.close();
            loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
            server.stop(0);
        }
    }
}
