package io.callswitch.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HostAddressesTest {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final Requests requests = new Requests(loops.next(), new Connector(NioSocketChannel.class, null, "secret"));

    HostAddressesTest() throws IOException {
        server.createContext("/", exchange -> exchange.sendResponseHeaders(200, -1));
        server.start();
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        requests.close();
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
        server.stop(0);
    }

    @Test
    void resolvesOffTheEventLoopAndTriesEveryAddress() {
        List<Boolean> lookupsOnEventLoop = new CopyOnWriteArrayList<>();

        assertRequestSucceeds(host -> {
            lookupsOnEventLoop.add(requests.getEventLoop().inEventLoop());
            if (lookupsOnEventLoop.size() == 1 || !host.equals("gateways.test")) {
                throw new UnknownHostException(host);
            }
            return new InetAddress[] {
                InetAddress.getAllByName("127.0.0.2")[0],
                InetAddress.getAllByName("127.0.0.3")[0],
                server.getAddress().getAddress()
            };
        });
        assertThat(lookupsOnEventLoop).hasSizeGreaterThan(1).containsOnly(false);
    }

    @Test
    void findsANewAddressAlthoughTheJvmHasCachedTheOldOne() {
        Map<String, String> cache = new ConcurrentHashMap<>();

        assertRequestSucceeds(host -> {
            cache.putIfAbsent(
                    host, cache.isEmpty() ? "127.0.0.2" : server.getAddress().getHostString());
            return InetAddress.getAllByName(cache.get(host));
        });
        assertThat(cache.keySet()).allMatch("gateways.test"::equalsIgnoreCase);
    }

    private void assertRequestSucceeds(HostAddresses.Resolver resolver) {
        var endpoint = new Endpoint(
                URI.create("http://gateways.test:" + server.getAddress().getPort()), null, resolver);
        var policy = new RetryPolicy(Duration.ofSeconds(30), Duration.ofSeconds(10), true);

        assertThat(requests.sendHttp(EndpointGroup.createUniform(List.of(endpoint)), policy, HttpMethod.GET, "/", null))
                .succeedsWithin(policy.timeout());
    }
}
