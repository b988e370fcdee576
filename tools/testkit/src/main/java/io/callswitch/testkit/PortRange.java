package io.callswitch.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/** Loopback ports for one real-process test. Holding the unused base port keeps concurrent tests in other ranges. */
public final class PortRange implements AutoCloseable {
    /** Below the ephemeral ports, which start at 16,384 on some systems. */
    private static final int FIRST_BASE_PORT =
            Integer.parseInt(System.getenv().getOrDefault("CALLSWITCH_TEST_BASE_PORT", "12000"));

    private static final int PORT_COUNT = 100;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    public static PortRange reservePorts() {
        for (int port = FIRST_BASE_PORT; ; port += PORT_COUNT) {
            try {
                return new PortRange(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
            } catch (BindException _) {
                // Another test holds this range.
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    public int getBasePort() {
        return reservation.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }
}
