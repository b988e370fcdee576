package io.callswitch.transport;

import io.callswitch.transport.disk.FileOperations;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps values current with the files from which they are loaded. It compares contents, so any way of replacing a file works. */
public final class FileReloader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileReloader.class);
    private static final long POLL_INTERVAL_SECONDS = 2;

    private final List<Entry<?>> entries = new CopyOnWriteArrayList<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("file-reloader").daemon().factory());

    public FileReloader() {
        var _ = executor.scheduleWithFixedDelay(
                () -> entries.forEach(Entry::reloadIfChanged),
                POLL_INTERVAL_SECONDS,
                POLL_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    }

    /** Runs {@code loader} now, and again after each change of {@code files}. If a later run throws, the previous value stays. */
    public <T> Supplier<T> watchFiles(List<Path> files, Supplier<T> loader) {
        return watchFiles(() -> files, loader);
    }

    /** Like the other overload, for a list of files that can change. */
    public <T> Supplier<T> watchFiles(Supplier<List<Path>> files, Supplier<T> loader) {
        var entry = new Entry<>(files, loader);
        entries.add(entry);
        return () -> entry.value;
    }

    /** Returns the number of values whose current files cannot be loaded. */
    public long getFailureCount() {
        return entries.stream().filter(entry -> entry.failure != null).count();
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private static final class Entry<T> {
        private final Supplier<List<Path>> fileLister;
        private List<Path> files;
        private final Supplier<T> loader;
        private List<ByteBuffer> loadedContents;
        volatile T value;
        volatile @Nullable String failure;

        Entry(Supplier<List<Path>> fileLister, Supplier<T> loader) {
            this.fileLister = fileLister;
            this.files = fileLister.get();
            this.loader = loader;
            loadedContents = readFiles(files);
            value = loader.get();
        }

        void reloadIfChanged() {
            try {
                files = fileLister.get();
                List<ByteBuffer> contents = readFiles(files);
                if (!contents.equals(loadedContents)) {
                    value = loader.get();
                    loadedContents = contents;
                    LOGGER.info("Reloaded the credentials in {}", files);
                }
                failure = null;
            } catch (RuntimeException exception) {
                String message = String.valueOf(exception.getMessage());
                if (!message.equals(failure)) {
                    LOGGER.error("Keeping the previous credentials of {}: {}", files, message);
                }
                failure = message;
            }
        }

        private static List<ByteBuffer> readFiles(List<Path> files) {
            return files.stream()
                    .map(file ->
                            ByteBuffer.wrap(FileOperations.callUnchecked("read", file, () -> Files.readAllBytes(file))))
                    .toList();
        }
    }
}
