package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DirectOutputTest {
    private static final String PASSWORD = "password";
    private static SslContext serverContext;

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final EventLoopScheduler scheduler = EventLoopScheduler.start("server", fatalErrors::add);
    private Socket client;
    private Channel channel;
    private DirectOutput output;

    @BeforeAll
    static void createServerContext(@TempDir Path directory) throws Exception {
        Path keyStore = directory.resolve("keys.p12");
        var keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool", "-genkeypair");
        keytool.command().addAll(List.of("-keyalg", "EC", "-dname", "CN=localhost", "-storepass", PASSWORD));
        keytool.command().addAll(List.of("-keystore", keyStore.toString()));
        assertThat(keytool.start().waitFor()).isZero();
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(keyStore.toFile(), PASSWORD.toCharArray()), PASSWORD.toCharArray());
        serverContext = SslContextBuilder.forServer(keys).build();
    }

    @AfterEach
    void closeConnection() throws Exception {
        client.close();
        scheduler.close();
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOrderOfBytesAcrossPipelineWritesAndFullSockets(boolean tls) throws Exception {
        openConnection(tls);
        var random = new SplittableRandom(1);
        for (int round = 0; round < 20; round++) {
            ByteBuf expected = Unpooled.buffer();
            do {
                byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(20))];
                random.nextBytes(bytes);
                expected.writeBytes(bytes);
                boolean usesPipeline = random.nextInt(5) == 0;
                scheduler.runAndWait(
                        usesPipeline
                                ? () -> channel.write(Unpooled.wrappedBuffer(bytes), channel.voidPromise())
                                : () -> sendFromAnotherThread(bytes));
            } while (channel.isWritable());
            channel.flush();

            byte[] received = client.getInputStream().readNBytes(expected.readableBytes());
            assertThat(Unpooled.wrappedBuffer(received)).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesTheChannelAfterAReset(boolean tls) throws Exception {
        openConnection(tls);
        scheduler.runAndWait(() -> channel.config().setAutoRead(false));
        client.close();

        scheduler.runAndWait(() -> {
            for (int count = 0; count < 1000 && channel.isOpen(); count++) {
                sendFromAnotherThread(new byte[1]);
            }
        });

        assertThat(channel.isOpen()).isFalse();
    }

    private void sendFromAnotherThread(byte[] bytes) {
        ByteBuf buffer = Unpooled.directBuffer().writeBytes(bytes);
        CompletableFuture.runAsync(() -> output.sendBytes(buffer, buffer::copy)).join();
        buffer.release();
        output.completeSend();
    }

    private void openConnection(boolean tls) throws Exception {
        var accepted = new CompletableFuture<Channel>();
        var bootstrap = Sockets.createServerBootstrap(scheduler, child -> {
            if (tls) {
                child.pipeline().addLast(serverContext.newHandler(child.alloc()));
            }
            accepted.complete(child);
        });
        var clientContext = SSLContext.getInstance("TLS");
        clientContext.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        client = tls ? clientContext.getSocketFactory().createSocket() : new Socket();
        client.connect(
                Sockets.bindListener(bootstrap, new HostPort("127.0.0.1", 0)).localAddress());
        channel = accepted.join();
        if (client instanceof SSLSocket tlsClient) {
            tlsClient.startHandshake();
            channel.pipeline().get(SslHandler.class).handshakeFuture().get();
        }
        output = new DirectOutput(channel);
    }
}
