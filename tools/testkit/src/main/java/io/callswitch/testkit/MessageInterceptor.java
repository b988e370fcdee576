package io.callswitch.testkit;

/** Sees each message when its sender's cycle ends, before partitions and link conditions apply. */
public interface MessageInterceptor {
    /**
     * Returns false to drop the message. To delay, replay or rewrite it, pass an envelope to {@link
     * SimulatedNetwork#injectMessage}. An interceptor may stop the sender, which drops the rest of that cycle's messages.
     */
    boolean shouldDeliver(Envelope envelope);
}
