package io.callswitch.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.runtime.Disk;
import java.util.List;
import java.util.UUID;

/**
 * Binds a data directory to its files, with an empty file whose name is derived from its own file id. A copy of that
 * file has the same name and another id. Every method blocks.
 */
public final class FileBinding {
    private static final String NAME_PREFIX = "binding-";
    private static final String TEMPORARY_NAME = "binding.tmp";
    /** A backup lacks the binding if a renewal follows its directory listing. It still has this file, which never changes. */
    private static final String MARKER_NAME = "bound";

    private FileBinding() {}

    /** Returns whether the directory holds a copy of a binding, or has lost its binding. A directory that was never bound is no copy. */
    public static boolean isCopy(Disk disk) {
        List<String> names = listBindings(disk);
        return names.isEmpty()
                ? disk.exists(MARKER_NAME)
                : names.stream().anyMatch(name -> !name.equals(computeName(disk, name)));
    }

    /** Replaces every binding with a new one. A crash leaves at least one. */
    public static void renewBinding(Disk disk) {
        disk.delete(TEMPORARY_NAME);
        disk.openFile(TEMPORARY_NAME).close();
        String newName = computeName(disk, TEMPORARY_NAME);
        disk.rename(TEMPORARY_NAME, newName);
        disk.syncDirectory("");
        listBindings(disk).stream().filter(name -> !name.equals(newName)).forEach(disk::delete);
        disk.openFile(MARKER_NAME).close();
        disk.syncDirectory("");
    }

    private static String computeName(Disk disk, String path) {
        return NAME_PREFIX + UUID.nameUUIDFromBytes(disk.getFileId(path).getBytes(UTF_8));
    }

    private static List<String> listBindings(Disk disk) {
        return disk.listDirectory("").stream()
                .filter(name -> name.startsWith(NAME_PREFIX))
                .toList();
    }
}
