package io.callswitch.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The current and the durable directory entries of a disk. Each unsynced change persists atomically or not at all. */
final class DirectoryTree {
    private final Inode root = new Inode(null);
    private List<Change> unsyncedChanges = new ArrayList<>();

    boolean exists(String path) {
        return findInode(path) != null;
    }

    FileContent getFile(String path) {
        FileContent content = getInode(path).content;
        if (content == null) {
            throw new UncheckedIOException(new IOException("path " + path + " is a directory"));
        }
        return content;
    }

    /** Creates a file with {@code content}, or a directory if it is null, unless {@code path} exists. */
    void createIfMissing(String path, @Nullable FileContent content) {
        if (!exists(path)) {
            Inode directory = getParent(path);
            var inode = new Inode(content);
            directory.entries.put(getName(path), inode);
            unsyncedChanges.add(new Change(inode, null, new Entry(directory, getName(path))));
        }
    }

    List<String> listDirectory(String path) {
        return List.copyOf(getDirectory(path).entries.keySet());
    }

    void rename(String sourcePath, String targetPath) {
        Inode inode = getInode(sourcePath);
        Inode sourceDirectory = getParent(sourcePath);
        Inode targetDirectory = getParent(targetPath);
        checkNoChildren(targetPath);
        sourceDirectory.entries.remove(getName(sourcePath));
        targetDirectory.entries.put(getName(targetPath), inode);
        unsyncedChanges.add(new Change(inode, sourceDirectory, new Entry(targetDirectory, getName(targetPath))));
    }

    void delete(String path) {
        Inode inode = findInode(path);
        if (inode != null) {
            checkNoChildren(path);
            Inode directory = getParent(path);
            directory.entries.remove(getName(path));
            unsyncedChanges.add(new Change(inode, directory, null));
        }
    }

    void syncDirectory(String path) {
        Inode directory = getDirectory(path);
        List<Change> remainingChanges = new ArrayList<>();
        for (Change change : unsyncedChanges) {
            if (change.affects(directory)) {
                change.persist();
                remainingChanges.removeIf(change::supersedes);
            } else {
                remainingChanges.add(change);
            }
        }
        unsyncedChanges = remainingChanges;
    }

    void losePower(RandomGenerator random, double entryKeepProbability, double pageKeepProbability) {
        for (Change change : unsyncedChanges) {
            if (random.nextDouble() < entryKeepProbability) {
                change.persist();
            }
        }
        unsyncedChanges.clear();
        revertEntries(root);
        listFiles().values().forEach(content -> content.losePower(random, pageKeepProbability));
    }

    SortedMap<String, FileContent> listFiles() {
        var files = new TreeMap<String, FileContent>();
        collectFiles(root, "", files);
        return files;
    }

    DirectoryTree createSyncedCopy() {
        var copy = new DirectoryTree();
        copyEntries(root, copy.root);
        return copy;
    }

    private static void copyEntries(Inode source, Inode target) {
        source.entries.forEach((name, child) -> {
            var copy = new Inode(child.content == null ? null : child.content.createSyncedCopy());
            target.entries.put(name, copy);
            new Change(copy, null, new Entry(target, name)).persist();
            copyEntries(child, copy);
        });
    }

    private static void collectFiles(Inode directory, String prefix, SortedMap<String, FileContent> files) {
        directory.entries.forEach((name, child) -> {
            if (child.content == null) {
                collectFiles(child, prefix + name + "/", files);
            } else {
                files.put(prefix + name, child.content);
            }
        });
    }

    private static void revertEntries(Inode directory) {
        directory.entries.clear();
        directory.entries.putAll(directory.durableEntries);
        directory.entries.values().forEach(DirectoryTree::revertEntries);
    }

    private void checkNoChildren(String path) {
        Inode inode = findInode(path);
        if (inode != null && !inode.entries.isEmpty()) {
            throw new UncheckedIOException(new DirectoryNotEmptyException(path));
        }
    }

    private @Nullable Inode findInode(String path) {
        if (path.isEmpty()) {
            return root;
        }
        Inode parent = findInode(getParentPath(path));
        return parent == null ? null : parent.entries.get(getName(path));
    }

    private Inode getInode(String path) {
        Inode inode = findInode(path);
        if (inode == null) {
            throw new UncheckedIOException(new NoSuchFileException(path));
        }
        return inode;
    }

    private Inode getDirectory(String path) {
        Inode inode = getInode(path);
        if (inode.content != null) {
            throw new UncheckedIOException(new NotDirectoryException(path));
        }
        return inode;
    }

    private Inode getParent(String path) {
        return getDirectory(getParentPath(path));
    }

    private static String getParentPath(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    /** A file, or a directory if it has no content. */
    private static final class Inode {
        final @Nullable FileContent content;
        final SortedMap<String, Inode> entries = new TreeMap<>();
        final SortedMap<String, Inode> durableEntries = new TreeMap<>();

        @Nullable
        Entry durableLocation;

        Inode(@Nullable FileContent content) {
            this.content = content;
        }
    }

    private record Entry(Inode directory, String name) {}

    /** A creation (no source directory), a deletion (no target) or a rename. */
    private record Change(
            Inode inode,
            @Nullable Inode sourceDirectory,
            @Nullable Entry target) {
        boolean affects(Inode directory) {
            return directory.equals(sourceDirectory) || (target != null && directory.equals(target.directory()));
        }

        boolean supersedes(Change earlier) {
            return inode.equals(earlier.inode) || (target != null && target.equals(earlier.target));
        }

        void persist() {
            Entry location = inode.durableLocation;
            if (location != null) {
                location.directory().durableEntries.remove(location.name(), inode);
            }
            inode.durableLocation = target;
            if (target != null) {
                target.directory().durableEntries.put(target.name(), inode);
            }
        }
    }
}
