package io.callswitch.cli.testing;

import io.callswitch.checker.CheckerSettings;
import io.callswitch.checker.HistoryFile;
import io.callswitch.checker.Verdict;
import io.callswitch.cli.support.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a history file. */
@Command(
        name = "check",
        description = "Check a history that 'bench --history' recorded. Exits with 1 on any violation.")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "HISTORY", description = "The history file.")
    private Path historyFile;

    @Override
    public Integer call() {
        try (InputStream input = Files.newInputStream(historyFile)) {
            Verdict verdict = HistoryFile.check(input, CheckerSettings.createDefault());
            spec.commandLine().getOut().printf("%s", verdict.formatReport());
            return verdict.isValid() ? 0 : 1;
        } catch (IOException | UncheckedIOException exception) {
            throw new CommandException("Cannot read " + historyFile + " (" + exception + ")");
        } catch (IllegalArgumentException exception) {
            throw new CommandException(historyFile + ": " + exception.getMessage());
        }
    }
}
