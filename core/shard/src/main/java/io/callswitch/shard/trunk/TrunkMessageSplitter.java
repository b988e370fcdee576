package io.callswitch.shard.trunk;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.shard.loop.LoopNetworks;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;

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
        TrunkMessage common = message.toBuilder()
                .clearSignals()
                .clearDirectiveAcks()
                .clearProgressReports()
                .build();
        var parts = new TrunkMessage.Builder[loopCount];
        Arrays.setAll(parts, _ -> common.toBuilder());
        for (Signal signal : message.getSignalsList()) {
            parts[selectLoop.applyAsInt(CallIds.parseShard(signal.getCallId()))].addSignals(signal);
        }
        for (DirectiveAck ack : message.getDirectiveAcksList()) {
            parts[selectLoop.applyAsInt(CallIds.parseShard(ack.getCallId()))].addDirectiveAcks(ack);
        }
        for (ProgressReport report : message.getProgressReportsList()) {
            ProgressRequest request = report.getRequest();
            if (!request.getNodeId().equals(nodeId)) {
                parts[0].addProgressReports(report);
            } else if (!request.getCallId().isEmpty()) {
                parts[selectLoop.applyAsInt(request.getShard())].addProgressReports(report);
            } else {
                Arrays.stream(parts).forEach(part -> part.addProgressReports(report));
            }
        }
        for (int index = 0; index < loopCount; index++) {
            // An empty part still shows that the trunk is reachable.
            output.accept(parts[index].build(), index);
        }
    }

    /** {@link TrunkLinks#relayMessage} sends each of these in a message of its own. */
    private static boolean isAddressedToTrunk(TrunkMessage message) {
        return message.getDirectivesCount() > 0
                || message.getProgressRequestsCount() > 0
                || message.getHeartbeatRequested();
    }
}
