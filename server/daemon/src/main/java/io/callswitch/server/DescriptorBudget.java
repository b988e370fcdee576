package io.callswitch.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;

/** Divides the process's file descriptors, so that client connections cannot take those that files and peers need. */
record DescriptorBudget(long descriptorLimit) {
    private static final int MIN_DESCRIPTOR_LIMIT = 1024;

    /** For the JVM's own files, the data directory, peers and their handshakes. */
    private static final int MIN_RESERVED_COUNT = 512;

    /** Also covers a replay that opens every event segment of a large disk. */
    private static final int MAX_RESERVED_COUNT = 8192;

    private static final int RESERVED_DIVISOR = 4;

    DescriptorBudget {
        if (descriptorLimit < MIN_DESCRIPTOR_LIMIT) {
            String message = "The file descriptor limit is %d, but a node needs %d. Raise ulimit -n or LimitNOFILE."
                    .formatted(descriptorLimit, MIN_DESCRIPTOR_LIMIT);
            throw new UncheckedIOException(message, new IOException(message));
        }
    }

    static DescriptorBudget readProcessLimit() {
        return new DescriptorBudget(
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount());
    }

    int limitConnections(int configuredCount) {
        int reservedCount = Math.clamp(descriptorLimit / RESERVED_DIVISOR, MIN_RESERVED_COUNT, MAX_RESERVED_COUNT);
        return (int) Math.min(configuredCount, descriptorLimit - reservedCount);
    }
}
