package io.callswitch.backup;

import com.google.protobuf.ByteString;
import io.callswitch.backup.proto.BackupOrigin;
import io.callswitch.backup.proto.BackupState;
import io.callswitch.backup.proto.EventChunk;
import io.callswitch.calls.LiveCall;
import io.callswitch.controller.Controller;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.SegmentLineage;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A gateway's side of a backup. The methods may be called from any thread, and their callbacks run on the core thread. */
public final class BackupSource {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int MAX_RUNNING_READS = 4;

    private final Scheduler core;
    private final Worker worker;
    private final FeedReplica feed;
    private final Controller controller;
    private final Replication replication;
    private final String clusterId;
    private int runningReadCount;

    public BackupSource(
            Scheduler core, FeedReplica feed, Controller controller, Replication replication, String clusterId) {
        this.core = core;
        this.feed = feed;
        this.controller = controller;
        this.replication = replication;
        this.clusterId = clusterId;
        worker = core.createWorker("backup");
    }

    /** Encodes an {@link EventChunk} with the next retained events after {@code afterOffset}. It is empty only at the end of the feed. */
    public void readEvents(long afterOffset, Consumer<Result<byte[]>> callback) {
        admitRead(callback, onRead -> {
            if (afterOffset < feed.getEndOffset()) {
                readChunk(afterOffset, onRead);
            } else {
                feed.readEndOffset(continueRead(onRead, _ -> readChunk(afterOffset, onRead)));
            }
        });
    }

    /** Encodes a {@link BackupState} that includes everything that the feed had committed at this call. */
    public void readState(Consumer<Result<byte[]>> callback) {
        admitRead(
                callback,
                onRead -> feed.readEndOffset(continueRead(
                        onRead,
                        _ -> feed.readAllLiveCallsOnce(
                                continueRead(onRead, liveCalls -> readLineage(liveCalls, onRead))))));
    }

    private void readChunk(long afterOffset, Consumer<Result<byte[]>> callback) {
        var chunk = EventChunk.newBuilder()
                .setOrigin(getOrigin())
                .setGeneration(replication.getRecovery().getLatestGeneration())
                .setFloorOffset(feed.getFloorOffset())
                .setEndOffset(feed.getEndOffset());
        long retainedOffset = Math.clamp(afterOffset, chunk.getFloorOffset(), chunk.getEndOffset());
        feed.readEvents(retainedOffset, CHUNK_BYTES, continueRead(callback, batch -> {
            chunk.setFirstOffset(batch.getFirstOffset())
                    .setEventCount(batch.getEventCount())
                    .setEvents(batch.getBlock());
            worker.submit(() -> Result.of(chunk.build().toByteArray()), callback);
        }));
    }

    private void readLineage(LiveCallsSnapshot liveCalls, Consumer<Result<byte[]>> callback) {
        long floorOffset = feed.getFloorOffset();
        Consumer<Result<SegmentLineage>> nextStep =
                continueRead(callback, lineage -> captureState(liveCalls, lineage, callback));
        feed.readFloorLineage(result -> nextStep.accept(
                floorOffset == feed.getFloorOffset()
                        ? result
                        : Result.ofError(ErrorCode.UNAVAILABLE, "Events expired during the request.")));
    }

    private void captureState(
            LiveCallsSnapshot liveCalls, SegmentLineage floorLineage, Consumer<Result<byte[]>> callback) {
        if (!controller.hasCurrentState() || !feed.isAvailable() || liveCalls.offset() > feed.getEndOffset()) {
            callback.accept(Result.ofError(
                    ErrorCode.UNAVAILABLE, "This gateway has not caught up with the controller and the feed."));
            return;
        }
        var state = BackupState.newBuilder()
                .setOrigin(getOrigin())
                .setTimeMicros(replication.getClusterTimeMicros())
                .setGeneration(replication
                        .getRecovery()
                        .inspectStorage()
                        .getReservation()
                        .getGeneration())
                .setShardCount(controller.getShardCount())
                .addAllTokens(controller.getState().getTokensList())
                .addAllTenants(controller.getState().getTenantsList())
                .addAllTrunks(controller.getState().getTrunksList())
                .addAllSettings(controller.encodeSettings())
                .setFloorLineage(floorLineage)
                .setLiveCallsOffset(liveCalls.offset());
        Supplier<ByteString> snapshot = feed.captureSnapshot();
        worker.submit(
                () -> {
                    state.setFeed(Messages.parseMessage(FeedSnapshot.parser(), snapshot.get()));
                    // Until then, two live calls may hold the same leg, which a restore would end twice.
                    if (state.getFeed().getSequencer().getLosses().getReconciling()) {
                        return Result.<byte[]>ofError(ErrorCode.UNAVAILABLE, "A recovery has yet to finish.");
                    }
                    liveCalls.calls().forEach(call -> state.addLiveCalls(describeCall(call)));
                    return Result.of(state.build().toByteArray());
                },
                callback);
    }

    /** Omits the attributes, which can be large, and which no closing event has. */
    private static Event.Builder describeCall(LiveCall call) {
        CallState state = call.decodeState();
        return Event.newBuilder()
                .setType(EventType.CALL_RESYNCHRONIZED)
                .setCallId(state.getCallId())
                .setOwner(call.owner())
                .setTimeMicros(call.timeMicros())
                .setCall(state.toBuilder().clearAttributes());
    }

    private BackupOrigin getOrigin() {
        return BackupOrigin.newBuilder()
                .setFormatVersion(BackupDirectory.FORMAT_VERSION)
                .setClusterId(clusterId)
                .setOffsetShift(feed.getOffsets().history().getShift())
                .build();
    }

    private void admitRead(Consumer<Result<byte[]>> callback, Consumer<Consumer<Result<byte[]>>> reader) {
        core.execute(() -> {
            if (runningReadCount == MAX_RUNNING_READS) {
                callback.accept(Result.ofError(
                        ErrorCode.OVERLOADED,
                        "This gateway is serving " + MAX_RUNNING_READS + " requests of backups."));
            } else {
                runningReadCount++;
                reader.accept(callback.andThen(_ -> runningReadCount--));
            }
        });
    }

    /** Returns the callback of one step of a read, which fails if the step does or if the origin changes meanwhile. */
    private <T> Consumer<Result<T>> continueRead(Consumer<Result<byte[]>> onRead, Consumer<T> nextStep) {
        BackupOrigin origin = getOrigin();
        return result -> {
            switch (result) {
                case Result.Failure<T>(Problem problem) -> onRead.accept(new Result.Failure<>(problem));
                case Result.Success<T>(T value) when origin.equals(getOrigin()) -> nextStep.accept(value);
                default ->
                    onRead.accept(Result.ofError(
                            ErrorCode.UNAVAILABLE, "A recovery changed the offsets during the request."));
            }
        };
    }
}
