package io.callswitch.client.transport;

/** Receives JSON messages in arrays that their parser reuses. */
public interface MessageSink {
    /** The bytes from {@code start} to {@code end} are valid until {@link #releaseMessages} returns. */
    void onMessage(byte[] bytes, int start, int end);

    /** Called after the messages of one array, even if their connection has closed or failed meanwhile. */
    default void releaseMessages() {}
}
