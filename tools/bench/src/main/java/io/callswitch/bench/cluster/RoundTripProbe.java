package io.callswitch.bench.cluster;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.transport.HostPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Measures the round trip that the relays really give two sites, by passing one byte to and fro on its own thread. */
final class RoundTripProbe implements AutoCloseable {
    private static final long PAUSE_MILLIS = 5;

    private final Histogram roundTrips = Latency.createHistogram();
    private final Socket dialer;
    private final Socket listener;
    private final Thread thread;

    RoundTripProbe(SiteNetwork network, String firstSite, String secondSite) {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (var server = new ServerSocket(0, 1, loopback)) {
            HostPort relay = network.connectProbe(
                    firstSite, secondSite, new HostPort(loopback.getHostAddress(), server.getLocalPort()));
            dialer = new Socket(loopback, relay.port());
            listener = server.accept();
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot probe the link from " + firstSite + " to " + secondSite, exception);
        }
        thread = Thread.ofPlatform().name("round-trip-probe").daemon().start(this::measureRoundTrips);
    }

    synchronized Latency getRoundTrips() {
        return Latency.fromHistogram(roundTrips);
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void measureRoundTrips() {
        try (dialer;
                listener) {
            while (true) {
                long startNanos = System.nanoTime();
                if (!passByte(dialer, listener) || !passByte(listener, dialer)) {
                    return;
                }
                recordRoundTrip(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
                Thread.sleep(PAUSE_MILLIS);
            }
        } catch (IOException | InterruptedException _) {
            // The probe, or its relay, has been closed.
        }
    }

    private synchronized void recordRoundTrip(long micros) {
        roundTrips.recordValue(micros);
    }

    private static boolean passByte(Socket sender, Socket receiver) throws IOException {
        sender.getOutputStream().write(0);
        return receiver.getInputStream().read() == 0;
    }
}
