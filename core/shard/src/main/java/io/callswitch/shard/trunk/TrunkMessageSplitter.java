package io.callswitch.shard.trunk;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.shard.loop.LoopNetworks;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Divides a {@link TrunkMessage} among a node's shard loops, each of which has its own {@link TrunkEndpoint}. A signal or an
 * acknowledgment goes to the loop of its call. What this node only relays goes to the first loop, and the rest goes to all.
 *
 * @param selectLoop returns the index of a shard's loop
 */
public record TrunkMessageSplitter(String nodeId, int loopCount, IntUnaryOperator selectLoop)
        implements LoopNetworks.Splitter<TrunkMessage> {
    @Override
    public void splitMessage(String senderId, TrunkMessage message, ObjIntConsumer<TrunkMessage> output) {
        if (loopCount == 1 || isAddressedToTrunk(message)) {
            output.accept(message, 0);
            return;
        }
        var parts = new TrunkMessage.Builder[loopCount];
        IntFunction<TrunkMessage.Builder> obtainPart = index -> {
            if (parts[index] == null) {
                parts[index] = copyCommonFields(message);
            }
            return parts[index];
        };
        for (Signal signal : message.getSignalsList()) {
            obtainPart.apply(selectLoopOfCall(signal.getCallId())).addSignals(signal);
        }
        for (DirectiveAck ack : message.getDirectiveAcksList()) {
            obtainPart.apply(selectLoopOfCall(ack.getCallId())).addDirectiveAcks(ack);
        }
        message.getHandoffsList().forEach(handoff -> obtainPart.apply(0).addHandoffs(handoff));
        for (ProgressReport report : message.getProgressReportsList()) {
            ProgressRequest request = report.getRequest();
            if (!request.getNodeId().equals(nodeId)) {
                obtainPart.apply(0).addProgressReports(report);
            } else if (!request.getCallId().isEmpty()) {
                obtainPart.apply(selectLoop.applyAsInt(request.getShard())).addProgressReports(report);
            } else {
                IntStream.range(0, loopCount)
                        .forEach(index -> obtainPart.apply(index).addProgressReports(report));
            }
        }
        boolean concernsAllLoops = message.hasHeartbeat() || message.getDirectiveBatchAcksCount() > 0;
        for (int index = 0; index < loopCount; index++) {
            if (concernsAllLoops || parts[index] != null) {
                output.accept(obtainPart.apply(index).build(), index);
            }
        }
    }

    private int selectLoopOfCall(String callId) {
        return selectLoop.applyAsInt(CallIds.parseShard(callId));
    }

    private static TrunkMessage.Builder copyCommonFields(TrunkMessage message) {
        return message.toBuilder()
                .clearSignals()
                .clearDirectiveAcks()
                .clearProgressReports()
                .clearHandoffs();
    }

    /** {@link TrunkLinks#relayMessage} sends each of these in a message of its own. */
    private static boolean isAddressedToTrunk(TrunkMessage message) {
        return message.getDirectivesCount() > 0
                || message.getProgressRequestsCount() > 0
                || message.getHeartbeatRequested();
    }
}
