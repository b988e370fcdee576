package io.callswitch.cli.testing;

import io.callswitch.cli.support.CommandException;
import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --json} option of every benchmark. */
public final class JsonOutput {
    @Option(names = "--json", paramLabel = "FILE", description = "Write the result as JSON.")
    private @Nullable Path jsonFile;

    public void checkFile() {
        checkWritable(jsonFile);
    }

    public void writeJson(String json) {
        writeFile(jsonFile, json);
    }

    /** Refuses a wrong path before the run, whose result would otherwise be lost. */
    static void checkWritable(@Nullable Path file) {
        if (file != null
                && (Files.isDirectory(file)
                        || !Files.isWritable(Files.exists(file) ? file : file.resolveSibling(".")))) {
            throw new CommandException("Cannot write " + file + ". Name a file in a writable directory that exists.");
        }
    }

    static void writeFile(@Nullable Path file, String content) {
        if (file != null) {
            FileOperations.runUnchecked("write", file, () -> Files.writeString(file, content));
        }
    }
}
