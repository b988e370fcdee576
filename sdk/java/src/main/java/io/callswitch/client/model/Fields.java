package io.callswitch.client.model;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable list of JSON fields that grows without copying. A later field replaces an earlier one. */
record Fields(String name, Object value, @Nullable Fields previous) {
    static Fields ofType(String type) {
        return new Fields("type", type, null);
    }

    Fields with(String addedName, Object addedValue) {
        return new Fields(addedName, addedValue, this);
    }

    @Nullable
    Object findValue(String fieldName) {
        if (name.equals(fieldName)) {
            return value;
        }
        return previous == null ? null : previous.findValue(fieldName);
    }

    Map<String, Object> toMap() {
        Map<String, Object> map = previous == null ? new LinkedHashMap<>() : previous.toMap();
        map.put(name, value);
        return map;
    }
}
