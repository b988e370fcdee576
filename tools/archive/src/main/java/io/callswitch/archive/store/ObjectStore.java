package io.callswitch.archive.store;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects under keys with {@code /} as the separator. A write is atomic, durable on return, and visible to every later read and listing.
 * A failure is an {@link java.io.UncheckedIOException}, after which a write may have taken effect. Thread-safe.
 */
public interface ObjectStore {
    /** An object's bytes, and a {@code version} that changes with them. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record StoredObject(byte[] content, String version) {}

    @Nullable
    StoredObject readObject(String key);

    /** Returns up to {@code length} bytes, or null if there is no such object. */
    byte @Nullable [] readRange(String key, int position, int length);

    /** Returns false, and changes nothing, if {@code key} exists. */
    boolean createObject(String key, byte[] content);

    /** Returns false, and changes nothing, unless {@code key} exists and has {@code expectedVersion}. */
    boolean replaceObject(String key, String expectedVersion, byte[] content);

    void putObject(String key, byte[] content);

    void deleteObject(String key);

    /** Returns the sorted keys that are greater than {@code afterKey}, at any depth below {@code prefix}, which ends with {@code /}. */
    List<String> listKeys(String prefix, String afterKey);

    default List<String> listKeys(String prefix) {
        return listKeys(prefix, "");
    }

    /** Returns the sorted prefixes that are one level below {@code prefix}. */
    List<String> listPrefixes(String prefix);

    /** Deletes every object below {@code prefix}. */
    default void deletePrefix(String prefix) {
        listKeys(prefix).parallelStream().forEach(this::deleteObject);
    }

    /** Deletes the data of the unfinished writes that began before {@code time}. A running one among them fails. */
    default void deleteUnfinishedWrites(Instant time) {}
}
