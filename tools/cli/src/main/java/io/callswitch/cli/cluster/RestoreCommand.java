package io.callswitch.cli.cluster;

import io.callswitch.backup.RestoredCluster;
import io.callswitch.backup.proto.BackupState;
import io.callswitch.cli.support.CommandException;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.transport.disk.FileDisk;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates a cluster from a backup. */
@Command(
        name = "restore",
        description = {
            "Create a new cluster from a backup, as init does, and end the calls that were live in it.",
            "With no hosts, the cluster is a local one for the command up."
        })
public final class RestoreCommand implements Runnable {
    private static final int LOCAL_NODES_PER_ROLE = 3;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "BACKUP_DIR", description = "The backup's directory.")
    private Path backupDirectory;

    @ArgGroup(exclusive = false)
    private @Nullable HostOptions hosts;

    @Mixin
    private PlanOptions options;

    @Override
    public void run() {
        if (!Files.isDirectory(backupDirectory)) {
            throw new CommandException(backupDirectory + " is not a directory.");
        }
        ClusterPlan plan = options.applyTo(
                hosts == null
                        ? ClusterPlan.createLocal(LOCAL_NODES_PER_ROLE, LOCAL_NODES_PER_ROLE, options.basePort)
                        : hosts.createPlan(options.basePort));
        PrintWriter out = spec.commandLine().getOut();
        try (FileDisk disk = FileDisk.open(backupDirectory)) {
            var restored = new RestoredCluster(disk, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
            BackupState state = restored.getState();
            if (spec.commandLine().getParseResult().hasMatchedOption("--shards")
                    && plan.shardCount() != state.getShardCount()) {
                throw new CommandException("The backup has " + state.getShardCount()
                        + " shards, and that count never changes. Omit --shards.");
            }
            FeedSnapshot feed = state.getFeed();
            out.printf(
                    "Restoring %d events through offset %d, as of %s, and ending %d live calls.%n",
                    feed.getEndOffset() - feed.getFloorOffset(),
                    feed.getEndOffset(),
                    Instant.EPOCH.plus(state.getTimeMicros(), ChronoUnit.MICROS),
                    restored.getEndedCallCount());
            restored.findSubscriptionsWithoutLineage()
                    .forEach(subscription -> out.printf(
                            "Warning: a backup of release 0.2.0 lacks expired joins and splits, so the filter of subscription %s of %s may miss successors of its calls. Read their events with no filter.%n",
                            subscription.getName(), subscription.getApplication()));
            ClusterInitializer.restore(plan.withShardCount(state.getShardCount()), options.directory, restored);
        }
        if (hosts == null) {
            out.println("Start the cluster with: callswitch up --data-dir " + options.directory);
        } else {
            InitCommand.printStartInstructions(out, plan, new ClusterDirectory(options.directory));
        }
    }
}
