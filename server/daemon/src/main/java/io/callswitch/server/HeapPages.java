package io.callswitch.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalInt;
import org.slf4j.LoggerFactory;

/**
 * Touches ZGC's heap, so that requests wait for no page fault, and moves it to huge pages. Those save address
 * translation, and let a killed process close its sockets sooner.
 * {@code -XX:+UseTransparentHugePages} does not apply to that heap, which is shared memory, with Linux's
 * default settings. No method changes a byte of the heap. See journal/decisions/node-jvm-data-path.md and heap-growth.md.
 */
final class HeapPages {
    private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
    private static final String HEAP_FILE_NAME = "/memfd:java_heap";

    private static final int MADV_POPULATE_READ = 22;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 0x01;
    private static final int MAP_FIXED = 0x10;
    private static final long MAP_FAILED = -1;

    private static final long HUGE_PAGE_BYTES = 2 << 20;
    /** The starting JVM maps memory hundreds of times, and waits each time for the running call. */
    private static final long POPULATED_BYTES_PER_CALL = 64 << 10;

    private final MethodHandle madvise = linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
    private final MethodHandle munmap = linkFunction("munmap", JAVA_LONG, JAVA_LONG);
    private final MethodHandle mmap = linkFunction(
            "mmap", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));

    private interface Operation {
        void run(HeapPages pages) throws Throwable;
    }

    private HeapPages() {}

    /** Needs Linux 5.14. */
    static void touchHeap() {
        runOnLinux(pages -> pages.adviseHeap(MADV_POPULATE_WRITE, POPULATED_BYTES_PER_CALL));
    }

    /** Needs Linux 6.1. It copies each page and blocks the threads that use it, so it would delay a start. */
    static void moveHeapToHugePages() {
        runOnLinux(pages -> pages.adviseHeap(MADV_COLLAPSE, HUGE_PAGE_BYTES));
    }

    /**
     * Allocates the memory that the heap takes when it grows from {@code committedBytes} to {@code targetBytes}. ZGC commits its file
     * from the lowest offset up, and keeps the pages that it finds there.
     */
    static void prepareGrowth(long committedBytes, long targetBytes) {
        runOnLinux(pages -> {
            OptionalInt descriptor = findHeapDescriptor();
            if (descriptor.isPresent()) {
                pages.allocateFileRange(
                        descriptor.getAsInt(), alignUp(committedBytes), alignUp(targetBytes) - alignUp(committedBytes));
            }
        });
    }

    private static void runOnLinux(Operation operation) {
        try {
            if (Files.exists(MAPPINGS_FILE)) {
                operation.run(new HeapPages());
            }
        } catch (Throwable failure) {
            LoggerFactory.getLogger(HeapPages.class).warn("Cannot prepare the heap's pages", failure);
        }
    }

    /** Affects the memory that is committed now. */
    private void adviseHeap(int advice, long bytesPerCall) throws Throwable {
        for (String mapping : Files.readAllLines(MAPPINGS_FILE, StandardCharsets.ISO_8859_1)) {
            if (mapping.contains(HEAP_FILE_NAME)) {
                String[] fields = mapping.split("[- ]", 3);
                long address = Long.parseUnsignedLong(fields[0], 16);
                adviseRange(address, Long.parseUnsignedLong(fields[1], 16) - address, advice, bytesPerCall);
            }
        }
    }

    private void adviseRange(long address, long byteCount, int advice, long bytesPerCall) throws Throwable {
        for (long offset = 0; offset < byteCount; offset += bytesPerCall) {
            madvise.invokeExact(address + offset, bytesPerCall, advice);
        }
    }

    private void allocateFileRange(int descriptor, long fileOffset, long byteCount) throws Throwable {
        // A huge page needs an aligned address, so the first mapping only reserves a range that contains one.
        long reservedBytes = byteCount + HUGE_PAGE_BYTES;
        long reservedAddress = mapFile(0, reservedBytes, MAP_SHARED, descriptor, 0);
        try {
            long start = mapFile(alignUp(reservedAddress), byteCount, MAP_SHARED | MAP_FIXED, descriptor, fileOffset);
            for (long address = start; address < start + byteCount; address += HUGE_PAGE_BYTES) {
                // The kernel collapses only a range that has a page. Without a huge page, the last call allocates small
                // ones.
                adviseRange(address, 1, MADV_POPULATE_READ, 1);
                adviseRange(address, HUGE_PAGE_BYTES, MADV_COLLAPSE, HUGE_PAGE_BYTES);
                adviseRange(address, HUGE_PAGE_BYTES, MADV_POPULATE_READ, POPULATED_BYTES_PER_CALL);
            }
        } finally {
            munmap.invokeExact(reservedAddress, reservedBytes);
        }
    }

    private long mapFile(long address, long byteCount, int flags, int descriptor, long fileOffset) throws Throwable {
        long result = (long) mmap.invokeExact(address, byteCount, PROT_READ, flags, descriptor, fileOffset);
        if (result == MAP_FAILED) {
            throw new IOException("mmap failed for " + byteCount + " bytes at offset " + fileOffset);
        }
        return result;
    }

    /** The JVM opens the heap's file before most others, so the search is short. It finds none under another collector. */
    static OptionalInt findHeapDescriptor() throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(DESCRIPTOR_DIRECTORY)) {
            for (Path link : links) {
                if (isHeapFile(link)) {
                    return OptionalInt.of(Integer.parseInt(link.getFileName().toString()));
                }
            }
            return OptionalInt.empty();
        }
    }

    private static boolean isHeapFile(Path link) throws IOException {
        try {
            return Files.readSymbolicLink(link).toString().startsWith(HEAP_FILE_NAME);
        } catch (NoSuchFileException _) {
            return false; // Another thread has closed the descriptor.
        }
    }

    private static long alignUp(long bytes) {
        return Math.ceilDiv(bytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    }

    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        return linkFunction(name, FunctionDescriptor.ofVoid(parameters));
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
