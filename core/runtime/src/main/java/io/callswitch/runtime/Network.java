package io.callswitch.runtime;

import com.google.protobuf.MessageLite;
import java.util.Map;

/**
 * Authenticated messages between peers, which are nodes and trunks. A message may be lost, delayed, duplicated or
 * reordered, and may reach a later process with the same peer id, but is never altered.
 */
public interface Network {
    /** Sets the one receiver of {@code channel}. Messages on a channel with no receiver are dropped. */
    <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver);

    /**
     * Queues {@code message} until the end of the cycle, or drops it if the peer is disconnected or its bounded buffer
     * is full. A message to the local peer id is delivered too, and never from inside this call.
     */
    <M extends MessageLite> void send(String peerId, Channel<M> channel, M message);

    /** Returns whether the peer is connected and its buffer has room for bulk data. */
    boolean isWritable(String peerId);

    /** Returns whether messages to the peer pass through another node, because the direct link is cut. */
    default boolean isRelayed(String peerId) {
        return false;
    }

    /** Takes the site of each distant node, whose link may be short of bandwidth. A new connection needs another call. */
    default void setDistantNodes(Map<String, String> sitesByNodeId) {}

    /** Keeps a connection to the node at {@code address} ({@code host:port}) from now on. Idempotent. */
    void addPeer(String nodeId, String address);

    void removePeer(String nodeId);

    void addConnectionListener(ConnectionListener listener);

    PeerFormats getFormats();

    /** Handles the messages of one channel. */
    interface Receiver<M> {
        void onMessage(String senderId, M message);
    }

    /** Hints that speed up recovery. A peer can become unreachable, or reachable again, with no notification. */
    interface ConnectionListener {
        /** Also runs when the route to the peer has changed, and earlier messages may have been lost. */
        default void onConnected(String peerId) {}

        default void onDisconnected(String peerId) {}
    }
}
