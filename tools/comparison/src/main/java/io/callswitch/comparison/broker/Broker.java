package io.callswitch.comparison.broker;

import java.util.function.Consumer;

/** A running three-server message broker, reached through its own client library. */
public interface Broker extends AutoCloseable {
    /** Starts a durable consumer of every event. {@code handler} runs on the client's threads. */
    void startConsumer(int index, Consumer<byte[]> handler);

    /** Sends without waiting for the confirmation, and retries until it arrives. Blocks while the client's buffer is full. */
    void publishEvent(int id, int key, byte[] event);

    /** Returns the number of threads that publish. */
    default int getProducerCount() {
        return 1;
    }

    /** Returns the index of the thread that publishes all events of {@code key}. */
    default int selectProducer(int key) {
        return 0;
    }

    /** Returns the index of the server that leads the first partition or stream. */
    int findLeaderIndex();

    /** Closes the clients without waiting for the servers. */
    @Override
    void close();
}
