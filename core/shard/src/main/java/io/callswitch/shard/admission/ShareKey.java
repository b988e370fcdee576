package io.callswitch.shard.admission;

import io.callswitch.shard.routing.ShardRequest;

/**
 * The sender that gets one share of an overloaded owner.
 *
 * @param applicationKey the application of a command, or 0 for a signal
 * @param trunk the trunk of a signal, which is empty for a command and for all posted signals
 * @param targetId the call or conference that has a share of its own, or the empty string
 */
record ShareKey(int applicationKey, String trunk, String targetId) {
    static ShareKey ofSender(ShardRequest request) {
        return new ShareKey(request.getApplicationKey(), request.getTrunk(), "");
    }

    static ShareKey ofTarget(ShardRequest request) {
        return new ShareKey(request.getApplicationKey(), request.getTrunk(), request.getTargetId());
    }
}
