package io.callswitch.archive;

import java.util.Collection;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Overlaps requests to the store. The results keep the order of the inputs. */
public final class Concurrency {
    /** Bounds the memory, because each task holds one decompressed file of up to about 32 MiB. */
    public static final int FILE_TASK_COUNT = Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);

    private static final int REQUEST_COUNT = 32;

    private Concurrency() {}

    /** For tasks that read an event file or a whole index. */
    public static <T, R> Stream<R> mapFiles(Collection<T> inputs, Function<T, R> task) {
        return inputs.stream().gather(Gatherers.mapConcurrent(FILE_TASK_COUNT, task));
    }

    /** For tasks that need little memory. */
    public static <T, R> Stream<R> mapRequests(Collection<T> inputs, Function<T, R> task) {
        return inputs.stream().gather(Gatherers.mapConcurrent(REQUEST_COUNT, task));
    }
}
