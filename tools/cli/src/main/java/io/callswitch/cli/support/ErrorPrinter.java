package io.callswitch.cli.support;

import io.callswitch.archive.ArchiveException;
import io.callswitch.backup.BackupException;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.config.ConfigException;
import io.callswitch.launcher.LaunchException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;

/** Prints an expected failure as one line. Any other exception is a bug, and keeps its stack trace. */
public final class ErrorPrinter implements CommandLine.IExecutionExceptionHandler {
    @Override
    public int handleExecutionException(
            Exception exception, CommandLine commandLine, CommandLine.ParseResult parseResult) throws Exception {
        Throwable cause = exception instanceof CompletionException && exception.getCause() != null
                ? exception.getCause()
                : exception;
        String message = switch (cause) {
            case CallswitchException failure -> describeFailure(failure) + describeOutcome(failure);
            case ArchiveException _,
                    BackupException _,
                    CommandException _,
                    ConfigException _,
                    LaunchException _,
                    UncheckedIOException _ -> cause.getMessage();
            default -> throw exception;
        };
        commandLine.getErr().println("error: " + message);
        return cause instanceof ConfigException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
    }

    private static String describeOutcome(CallswitchException failure) {
        if (failure.getOutcome() != CallswitchException.Outcome.UNKNOWN) {
            return "";
        }
        return failure.getRequestId()
                .map(id -> "\nThe command may have taken effect. To repeat it safely, add request_id=" + id)
                .orElse("\nIf the request makes a change, it may have taken effect.");
    }

    private static String describeFailure(CallswitchException failure) {
        if (failure.getStatus() == 0) {
            return failure.getMessage() + "\nCheck that the cluster is running, and that --cluster or --url names it.";
        }
        return failure.getMessage()
                + (failure.getSuccessors().isEmpty()
                        ? ""
                        : "\nSuccessors: " + String.join(" ", failure.getSuccessors()));
    }
}
