package io.callswitch.feed.recovery;

import io.callswitch.calls.LiveCall;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.LossState;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.sequencer.EntryProposer;
import io.callswitch.feed.sequencer.PublicationIntake;
import io.callswitch.feed.sequencer.Sequencer;
import io.callswitch.feed.store.EventStore;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ReconciliationPhase;
import io.callswitch.protocol.proto.ReconciliationRequest;
import io.callswitch.protocol.proto.ShardInventory;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The leader's side of reconciling the feed's live calls with the shards after a loss. In each pass, every owner first
 * marks its active calls, and then reports its last index. Once the feed has taken those indexes, it holds every
 * surviving event that closes an unmarked call, whichever shard saved it. Each owner then gets the feed's live calls
 * of its shard and repairs the differences.
 */
public final class Reconciliation {
    /** A call that one pass finds unlocked may be superseded by a lost join, which only the next pass can find. */
    private static final int REQUIRED_CLEAN_PASS_COUNT = 2;

    private final Environment environment;
    private final Replication replication;
    private final Sequencer sequencer;
    private final EventStore store;
    private final EntryProposer proposer;
    private final IntSupplier shardCount;
    private final Map<Integer, ShardInventory> inventories = new TreeMap<>();
    private ReconciliationRequest.Builder request = ReconciliationRequest.newBuilder();
    private long lossCount;
    private boolean barrierPassed;
    private boolean reading;

    public Reconciliation(
            Environment environment,
            Replication replication,
            Sequencer sequencer,
            EventStore store,
            EntryProposer proposer,
            IntSupplier shardCount) {
        this.environment = environment;
        this.replication = replication;
        this.sequencer = sequencer;
        this.store = store;
        this.proposer = proposer;
        this.shardCount = shardCount;
    }

    /** Starts a reconciliation, unless one is running. */
    public void requestStart() {
        if (!sequencer.getLosses().getReconciling()) {
            proposer.addRecoveryStep(RecoveryStep.newBuilder().setStart(true));
        }
    }

    public void handleInventory(ShardInventory inventory) {
        if (inventory.getPassId() == request.getPassId() && inventory.getPhase() == request.getPhase()) {
            inventories.put(inventory.getShard(), inventory);
        }
    }

    /** Takes the next step, or repeats the current one. */
    public void onTick() {
        LossState losses = sequencer.getLosses();

        if (!losses.getReconciling() || reading || shardCount.getAsInt() == 0) {
            return;
        }
        if (lossCount != losses.getLossCount()) {
            lossCount = losses.getLossCount();
            startPass(environment.scheduler().getRandom().nextLong());
        }
        if (!barrierPassed) {
            advanceToBarrier();
        } else if (sequencer.getLostSources().hasTruncations()) {
            // A recovering shard serves after its repair, and joins must then wait for its events again.
            proposer.addRecoveryStep(
                    RecoveryStep.newBuilder().setLossCount(lossCount).setClearTruncations(true));
        } else {
            sendLiveCalls(losses);
        }
    }

    private void advanceToBarrier() {
        boolean truncated = truncateRecoveringShards();
        if (inventories.size() < shardCount.getAsInt()) {
            sendRequests(shard -> !inventories.containsKey(shard));
        } else if (request.getPhase() == ReconciliationPhase.MARK) {
            finishMarking();
        } else {
            barrierPassed = truncated && inventories.values().stream().allMatch(this::isTaken);
            // The request also makes an idle owner compare its progress with the feed's.
            sendRequests(shard -> !isTaken(Objects.requireNonNull(inventories.get(shard))));
        }
    }

    private void startPass(long passId) {
        barrierPassed = false;
        request = ReconciliationRequest.newBuilder().setPassId(passId).setPhase(ReconciliationPhase.MARK);
        inventories.clear();
    }

    private void finishMarking() {
        if (inventories.values().stream()
                .allMatch(inventory -> inventory.getCleanPassCount() >= REQUIRED_CLEAN_PASS_COUNT)) {
            proposer.addRecoveryStep(
                    RecoveryStep.newBuilder().setLossCount(lossCount).setFinish(true));
        } else {
            request.setPhase(ReconciliationPhase.BARRIER);
            inventories.clear();
            sendRequests(_ -> true);
        }
    }

    /** Returns whether no join waits any longer for an event that a recovering shard has lost. */
    private boolean truncateRecoveringShards() {
        List<Integer> shards = inventories.values().stream()
                .filter(inventory -> inventory.getRecovering() && isTaken(inventory))
                .map(ShardInventory::getShard)
                .filter(shard -> !sequencer.getLostSources().isFullyTruncated(shard))
                .toList();
        if (!shards.isEmpty()) {
            proposer.addRecoveryStep(RecoveryStep.newBuilder().addAllTruncatedShards(shards));
        }
        return shards.isEmpty();
    }

    private boolean isTaken(ShardInventory inventory) {
        return sequencer.getLastIndex(inventory.getShard()) >= inventory.getLastEventIndex();
    }

    private void sendLiveCalls(LossState losses) {
        reading = true;
        store.getQueries().readAllLiveCallsOnce(result -> {
            reading = false;
            if (result instanceof Result.Success<LiveCallsSnapshot>(LiveCallsSnapshot snapshot)) {
                Map<Integer, List<LiveCall>> callsByShard = snapshot.calls().stream()
                        .collect(Collectors.groupingBy(call ->
                                CallIds.parseShard(call.wrapState().getString(CallState.CALL_ID_FIELD_NUMBER))));
                Map<Integer, List<CallState>> unknownCallsByShard = snapshot.unknownCalls().stream()
                        .filter(_ -> losses.getCallsLost())
                        .collect(Collectors.groupingBy(call -> CallIds.parseShard(call.getCallId())));
                for (int shard = 0; shard < shardCount.getAsInt(); shard++) {
                    var repair = request.clone()
                            .setShard(shard)
                            .setPhase(ReconciliationPhase.REPAIR)
                            .setEventsLost(losses.getEventsLost())
                            .setCallsLost(losses.getCallsLost())
                            .addAllUnknownCalls(unknownCallsByShard.getOrDefault(shard, List.of()));
                    callsByShard.getOrDefault(shard, List.of()).forEach(call -> addLiveCall(repair, call));
                    sendToOwner(repair);
                }
                startPass(request.getPassId() + 1);
            }
        });
    }

    private void addLiveCall(ReconciliationRequest.Builder repair, LiveCall call) {
        CallState state = call.decodeState();
        repair.addLiveCalls(state).putLastEventMicrosByCall(state.getCallId(), call.timeMicros());
        List<String> movedLegIds = sequencer.getLostSources().findMovedLegIds(state);
        if (!movedLegIds.isEmpty()) {
            repair.addMovedLegsBuilder().setCallId(state.getCallId()).addAllLegIds(movedLegIds);
            repair.addSupersededCallIds(state.getCallId());
        }
    }

    private void sendRequests(IntPredicate shardFilter) {
        IntStream.range(0, shardCount.getAsInt())
                .filter(shardFilter)
                .forEach(shard -> sendToOwner(request.clone().setShard(shard)));
    }

    private void sendToOwner(ReconciliationRequest.Builder message) {
        String ownerId = replication.getLeaderId(message.getShard());
        if (ownerId != null) {
            environment
                    .network()
                    .send(
                            ownerId,
                            PublicationIntake.PROGRESS_CHANNEL,
                            PublicationMessage.newBuilder()
                                    .setReconciliation(message)
                                    .build());
        }
    }
}
