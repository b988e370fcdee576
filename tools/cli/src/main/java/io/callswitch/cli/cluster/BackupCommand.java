package io.callswitch.cli.cluster;

import io.callswitch.backup.BackupWriter;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.Administration;
import io.callswitch.client.CallswitchClient;
import io.callswitch.config.ConfigFiles;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Copies a running cluster's events, subscriptions, tokens and settings. */
@Command(
        name = "backup",
        description = {
            "Copy the events, subscriptions, tokens and settings of a running cluster.",
            "A repeat with the same directory copies only the new events."
        })
public final class BackupCommand implements Runnable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

    @Parameters(paramLabel = "DIR", description = "The backup's directory.")
    private Path directory;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient(REQUEST_TIMEOUT);
                FileDisk disk = openPrivateDirectory()) {
            BackupWriter.Summary backup = new BackupWriter(disk, new Gateways(client.getAdministration()))
                    .writeBackup(remainingCount -> output.printProgress(remainingCount + " events remain"));
            output.printResult(
                    ConfigFiles.toTree(backup),
                    "Copied %d new events. %s holds %d events through offset %d, %d subscriptions and %d tokens."
                            .formatted(
                                    backup.copiedEventCount(),
                                    directory,
                                    backup.eventCount(),
                                    backup.endOffset(),
                                    backup.subscriptionCount(),
                                    backup.tokenCount()));
        }
    }

    private FileDisk openPrivateDirectory() {
        boolean isNew = !Files.exists(directory);
        FileDisk disk = FileDisk.open(directory);
        if (isNew) {
            FileOperations.runUnchecked(
                    "restrict access to",
                    directory,
                    () -> Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------")));
        }
        return disk;
    }

    private record Gateways(Administration administration) implements BackupWriter.Cluster {
        @Override
        public byte[] readEvents(long afterOffset) {
            return administration.readBackupEvents(afterOffset).join();
        }

        @Override
        public byte[] readState() {
            return administration.readBackupState().join();
        }
    }
}
