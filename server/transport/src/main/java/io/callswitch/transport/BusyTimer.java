package io.callswitch.transport;

/** Sums the time in which an event loop waits for neither input nor its disk. */
final class BusyTimer {
    private long busyNanos;
    private long startNanos;
    private boolean running;

    long getBusyNanos() {
        return running ? busyNanos + System.nanoTime() - startNanos : busyNanos;
    }

    void addBusyNanos(long nanos) {
        busyNanos += nanos;
    }

    void stop() {
        busyNanos = getBusyNanos();
        running = false;
    }

    void start() {
        if (!running) {
            running = true;
            startNanos = System.nanoTime();
        }
    }
}
