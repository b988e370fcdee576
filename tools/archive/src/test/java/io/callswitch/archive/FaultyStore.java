package io.callswitch.archive;

import io.callswitch.archive.store.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A store in memory. A view of it calls {@code hook} with the key before and after each write, which may throw or run another process's work. */
public final class FaultyStore implements ObjectStore {
    private final NavigableMap<String, StoredObject> objects;
    private final Consumer<String> hook;

    public FaultyStore() {
        this(new ConcurrentSkipListMap<>(), _ -> {});
    }

    private FaultyStore(NavigableMap<String, StoredObject> objects, Consumer<String> hook) {
        this.objects = objects;
        this.hook = hook;
    }

    public FaultyStore withHook(Consumer<String> writeHook) {
        return new FaultyStore(objects, writeHook);
    }

    public FaultyStore copyObjects() {
        return new FaultyStore(new ConcurrentSkipListMap<>(objects), _ -> {});
    }

    @Override
    public StoredObject readObject(String key) {
        return objects.get(key);
    }

    @Override
    public byte[] readRange(String key, int position, int length) {
        StoredObject object = objects.get(key);
        if (object == null) {
            return null;
        }
        int size = object.content().length;
        return Arrays.copyOfRange(object.content(), Math.min(position, size), Math.min(position + length, size));
    }

    @Override
    public boolean createObject(String key, byte[] content) {
        return runWrite(key, () -> objects.putIfAbsent(key, createVersion(content)) == null);
    }

    @Override
    public boolean replaceObject(String key, String expectedVersion, byte[] content) {
        return runWrite(key, () -> {
            StoredObject current = objects.get(key);
            return current != null
                    && current.version().equals(expectedVersion)
                    && objects.replace(key, current, createVersion(content));
        });
    }

    @Override
    public void putObject(String key, byte[] content) {
        runWrite(key, () -> objects.put(key, createVersion(content)) != null);
    }

    @Override
    public void deleteObject(String key) {
        runWrite(key, () -> objects.remove(key) != null);
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey) {
        return objects.tailMap(afterKey, false).keySet().stream()
                .filter(key -> key.startsWith(prefix))
                .toList();
    }

    @Override
    public List<String> listPrefixes(String prefix) {
        return listKeys(prefix).stream()
                .map(key -> key.substring(0, key.indexOf('/', prefix.length()) + 1))
                .filter(key -> !key.isEmpty())
                .distinct()
                .toList();
    }

    private boolean runWrite(String key, Supplier<Boolean> write) {
        hook.accept(key);
        boolean result = write.get();
        hook.accept(key);
        return result;
    }

    private static StoredObject createVersion(byte[] content) {
        return new StoredObject(content, Integer.toString(Arrays.hashCode(content)));
    }
}
