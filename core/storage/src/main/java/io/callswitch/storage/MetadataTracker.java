package io.callswitch.storage;

import com.google.protobuf.ByteString;
import io.callswitch.storage.proto.BatchMetadata;
import io.callswitch.storage.proto.StoredValue;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The groups and node-wide values, and which of them the next batch has to record. */
final class MetadataTracker {
    private final SortedMap<Integer, GroupLog> groups = new TreeMap<>();
    private final Map<String, ByteString> values = new LinkedHashMap<>();
    private final Set<GroupLog> changedGroups = new ObjectLinkedOpenHashSet<>();
    private final Set<String> changedKeys = new LinkedHashSet<>();

    /** Returns the opened groups in the order of their ids. */
    Collection<GroupLog> getGroups() {
        return groups.values();
    }

    GroupLog openGroup(int groupId, Function<Integer, GroupLog> factory) {
        return groups.computeIfAbsent(groupId, factory);
    }

    void markChanged(GroupLog group) {
        changedGroups.add(group);
    }

    SortedMap<String, ByteString> getValues() {
        return new TreeMap<>(values);
    }

    void putValue(String key, ByteString value) {
        if (value.equals(values.getOrDefault(key, ByteString.EMPTY))) {
            return;
        }
        changedKeys.add(key);
        if (value.isEmpty()) {
            values.remove(key);
        } else {
            values.put(key, value);
        }
    }

    boolean hasChangedValues() {
        return !changedKeys.isEmpty();
    }

    void restoreValues(Collection<StoredValue> valueChanges) {
        values.clear();
        valueChanges.forEach(change -> putValue(change.getKey(), change.getValue()));
        changedKeys.clear();
    }

    BatchMetadata takeChanges() {
        if (changedGroups.isEmpty() && changedKeys.isEmpty()) {
            return BatchMetadata.getDefaultInstance();
        }
        return takeMetadata(changedGroups, changedKeys, /* checkpoint= */ false).build();
    }

    BatchMetadata takeCheckpoint(long bootCount) {
        return takeMetadata(groups.values(), values.keySet(), /* checkpoint= */ true)
                .setBootCount(bootCount)
                .build();
    }

    private BatchMetadata.Builder takeMetadata(
            Collection<GroupLog> includedGroups, Set<String> includedKeys, boolean checkpoint) {
        BatchMetadata.Builder metadata = BatchMetadata.newBuilder();
        for (GroupLog group : includedGroups) {
            metadata.addGroups(group.takeMetadata(checkpoint));
        }
        for (String key : includedKeys) {
            metadata.addValues(
                    StoredValue.newBuilder().setKey(key).setValue(values.getOrDefault(key, ByteString.EMPTY)));
        }
        changedGroups.clear();
        changedKeys.clear();
        return metadata;
    }
}
