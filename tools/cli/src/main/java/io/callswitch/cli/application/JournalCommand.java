package io.callswitch.cli.application;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Journal;
import java.util.List;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints a call's journal and lineage. */
@Command(name = "journal", description = JournalOptions.DESCRIPTION)
public final class JournalCommand implements Runnable {
    @Mixin
    private JournalOptions options;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            options.printLineage(
                    client.getJournal(options.getCallId(), 0).join(), id -> readRetainedJournal(client, id), output);
        }
    }

    private Journal readRetainedJournal(CallswitchClient client, String relativeId) {
        try {
            return client.getJournal(relativeId, 0).join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof CallswitchException failure && !failure.isRetryable()) {
                output.printProgress("The lineage stops at " + relativeId + ": " + failure.getMessage());
                return new Journal(List.of(), /* truncated= */ true, List.of());
            }
            throw exception;
        }
    }
}
