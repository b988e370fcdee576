package io.callswitch.feed;

import io.callswitch.feed.sequencer.PublicationIntake;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.runtime.Environment;
import java.util.Optional;
import java.util.function.Supplier;

/** Publishes a script's shards as their owner would. It never resends what the feed has reported as committed. */
final class ScriptPublisher {
    private final Environment environment;
    private final CallScript script;
    private final long[] sentIndexes;
    private final long[] committedIndexes;
    private final boolean[] stoppedShards;

    ScriptPublisher(Environment environment, CallScript script, Supplier<Optional<String>> leaderId) {
        this.environment = environment;
        this.script = script;
        sentIndexes = new long[script.getShardCount()];
        committedIndexes = new long[script.getShardCount()];
        stoppedShards = new boolean[script.getShardCount()];
        environment
                .network()
                .registerReceiver(
                        PublicationIntake.PROGRESS_CHANNEL,
                        (_, message) -> message.getProgressList().forEach(this::handleProgress));
        environment.scheduler().scheduleRepeating(5_000, () -> leaderId.get().ifPresent(this::publishEntries));
    }

    void setStopped(int shard, boolean stopped) {
        stoppedShards[shard] = stopped;
    }

    boolean isCommitted(int shard) {
        return committedIndexes[shard] == script.getLastIndex(shard);
    }

    private void handleProgress(ShardProgress progress) {
        int shard = progress.getShard();
        committedIndexes[shard] = Math.max(committedIndexes[shard], progress.getCommittedIndex());
        sentIndexes[shard] = Math.max(
                committedIndexes[shard],
                progress.hasResendAfterIndex() ? progress.getResendAfterIndex() : sentIndexes[shard]);
    }

    private void publishEntries(String leaderId) {
        var publication = new PublicationBuilder();
        for (int shard = 0; shard < sentIndexes.length; shard++) {
            if (!stoppedShards[shard] && !isCommitted(shard)) {
                var entry = new PublicationReader(script.getEntries(
                        shard,
                        sentIndexes[shard],
                        environment.scheduler().getRandom().nextInt(1, 12)));
                if (sentIndexes[shard] >= script.getLastIndex(shard)) {
                    publication.addProbe(shard, sentIndexes[shard]);
                }
                while (entry.readEntry()) {
                    publication.addEntry(entry);
                    sentIndexes[shard]++;
                }
            }
        }
        if (!publication.isEmpty()) {
            environment
                    .network()
                    .send(
                            leaderId,
                            PublicationIntake.CHANNEL,
                            PublicationMessage.newBuilder()
                                    .setPublication(publication.takePublication())
                                    .build());
        }
    }
}
