package io.callswitch.controller;

import io.callswitch.protocol.proto.TrunkReport;
import java.util.List;

/** What the node's roles are serving, for its reports. */
public interface NodeActivity {
    /** Returns the number of live calls that the node owns. */
    long getCallCount();

    /** Returns the number of led shards that do not serve until they are reconciled with the feed. */
    default int getRecoveringShardCount() {
        return 0;
    }

    /** Returns the number of open event streams. */
    int getConsumerCount();

    /** Returns the last offset of the local feed replica, or 0 if there is none. */
    long getFeedOffset();

    /** Returns false while the node has a feed replica that cannot serve its events. */
    default boolean isFeedAvailable() {
        return true;
    }

    /** Returns whether the node has the switch role, and its free disk space is below the reserve. */
    default boolean lacksDiskSpaceForShards() {
        return false;
    }

    /** Returns whether the node has a feed replica, and its free disk space is below the reserve. */
    default boolean lacksDiskSpaceForEvents() {
        return false;
    }

    /** Returns the last offset that the node has sent to its live streams. */
    default long getDeliveredOffset() {
        return getFeedOffset();
    }

    /** Returns the total time in which the node's delivery threads were busy. It is read without synchronization, so it can be off by a cycle. */
    default long getDeliveryBusyMicros() {
        return 0;
    }

    /** Returns whether the node is a gateway, and many of the others are too short of CPU time to take its streams. */
    default boolean areOtherGatewaysSaturated() {
        return false;
    }

    /** Returns how long a trunk's message and its answer take, or 0 if the node has no trunk. */
    default long getTrunkDelayMicros() {
        return 0;
    }

    default List<TrunkReport> listTrunks() {
        return List.of();
    }

    /** Returns the conditions that an operator should act on. */
    List<String> getWarnings();
}
