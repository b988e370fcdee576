package io.callswitch.protocol;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** Values of {@link ClusterSetting}s, in microseconds, bytes or counts. An absent setting has its default. */
public record ClusterSettings(Map<ClusterSetting, Long> explicitValues) {
    public static final ClusterSettings DEFAULTS = new ClusterSettings(Map.of());

    public ClusterSettings {
        Map<ClusterSetting, Long> copy = new EnumMap<>(ClusterSetting.class);
        copy.putAll(explicitValues);
        explicitValues = Collections.unmodifiableMap(copy);
    }

    public long getValue(ClusterSetting setting) {
        Long value = explicitValues.get(setting);
        return value == null ? setting.getDefaultValue() : value;
    }

    public boolean isExplicit(ClusterSetting setting) {
        return explicitValues.containsKey(setting);
    }

    public ClusterSettings withValue(ClusterSetting setting, long value) {
        Map<ClusterSetting, Long> values = new EnumMap<>(ClusterSetting.class);
        values.putAll(explicitValues);
        values.put(setting, value);
        return new ClusterSettings(values);
    }
}
