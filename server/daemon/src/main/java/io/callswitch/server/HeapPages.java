package io.callswitch.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Touches ZGC's heap, so that requests wait for no page fault, and moves it to huge pages. Those save address
 * translation, and let a killed process close its sockets sooner.
 * {@code -XX:+UseTransparentHugePages} does not apply to that heap, which is shared memory, with Linux's
 * default settings. See journal/decisions/node-jvm-data-path.md.
 */
final class HeapPages {
    private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** The starting JVM maps memory hundreds of times, and waits each time for the running call. */
    private static final long POPULATED_BYTES_PER_CALL = 64 << 10;

    private HeapPages() {}

    /** Needs Linux 5.14. */
    static void touchHeap() {
        adviseHeap(MADV_POPULATE_WRITE, POPULATED_BYTES_PER_CALL);
    }

    /** Needs Linux 6.1. It copies each page and blocks the threads that use it, so it would delay a start. */
    static void moveHeapToHugePages() {
        adviseHeap(MADV_COLLAPSE, HUGE_PAGE_BYTES);
    }

    /** Affects the memory that is committed now. */
    @SuppressWarnings("restricted")
    private static void adviseHeap(int advice, long bytesPerCall) {
        if (!Files.exists(MAPPINGS_FILE)) {
            return;
        }
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle madvise = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
            List<String> mappings = Files.readAllLines(MAPPINGS_FILE, StandardCharsets.ISO_8859_1).stream()
                    .filter(mapping -> mapping.contains("/memfd:java_heap"))
                    .toList();

            for (String mapping : mappings) {
                String[] fields = mapping.split("[- ]", 3);
                long endAddress = Long.parseUnsignedLong(fields[1], 16);
                for (long address = Long.parseUnsignedLong(fields[0], 16);
                        address < endAddress;
                        address += bytesPerCall) {
                    madvise.invokeExact(address, bytesPerCall, advice);
                }
            }
        } catch (Throwable failure) {
            LoggerFactory.getLogger(HeapPages.class).warn("Cannot prepare the heap's pages", failure);
        }
    }
}
