package io.callswitch.transport.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Turns an {@link IOException} into an unchecked one that names the operation and the file. */
public final class FileOperations {
    private FileOperations() {}

    /** A file operation with a result. */
    public interface Query<T> {
        T call() throws IOException;
    }

    /** A file operation with no result. */
    public interface Action {
        void run() throws IOException;
    }

    public static <T> T callUnchecked(String verb, Path path, Query<T> query) {
        try {
            return query.call();
        } catch (IOException exception) {
            String reason = exception.getClass().getSimpleName() + ": " + exception.getMessage();
            throw new UncheckedIOException("Cannot " + verb + " " + path + " (" + reason + ")", exception);
        }
    }

    public static void deleteRecursively(Path directory) {
        runUnchecked("delete", directory, () -> {
            try (Stream<Path> paths = Files.walk(directory)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        });
    }

    public static void runUnchecked(String verb, Path path, Action action) {
        callUnchecked(verb, path, () -> {
            action.run();
            return true;
        });
    }
}
