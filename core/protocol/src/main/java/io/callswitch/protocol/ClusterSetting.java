package io.callswitch.protocol;

import static io.callswitch.protocol.Quantity.COUNT;
import static io.callswitch.protocol.Quantity.DURATION;
import static io.callswitch.protocol.Quantity.SIZE;

import io.callswitch.protocol.proto.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/**
 * The values on which all nodes must agree, each with the role that acts on it, its default, its minimum and its
 * maximum. A greater value must never discard or refuse more, because the cluster takes the greatest initial value in the nodes' files. {@code
 * docs/operators/configuration.md} describes each setting.
 */
public enum ClusterSetting {
    EVENT_RETENTION(Role.SEQUENCER, DURATION, "24h", "1s", "unlimited"),
    MAX_EVENT_STORAGE(Role.SEQUENCER, SIZE, "unlimited", "1KiB", "unlimited"),
    MAX_EVENT_DISK_PERCENT(Role.SEQUENCER, COUNT, "25", "1", "100"),
    REQUEST_ID_LIFETIME(Role.SWITCH, DURATION, "15m", "1s", "365d"),
    CREATION_ID_LIFETIME(Role.SWITCH, DURATION, "24h", "1s", "365d"),
    TRUNK_TIMEOUT(Role.SWITCH, DURATION, "60s", "1s", "7d"),
    LOST_NODE_TIMEOUT(Role.SWITCH, DURATION, "5m", "1s", "unlimited"),
    MAX_LIVE_CALL_MEMORY(Role.SWITCH, SIZE, "768MiB", "1MiB", "1TiB"),
    MAX_NEW_CALLS_PER_SECOND(Role.SWITCH, COUNT, "unlimited", "1", "unlimited"),
    MAX_SUBSCRIPTIONS(Role.GATEWAY, COUNT, "200000", "1", "1000000");

    private final Role role;
    private final Quantity quantity;
    private final long defaultValue;
    private final long minValue;
    private final long maxValue;

    ClusterSetting(Role role, Quantity quantity, String defaultText, String minText, String maxText) {
        this.role = role;
        this.quantity = quantity;
        defaultValue = quantity.parseValue(defaultText);
        minValue = quantity.parseValue(minText);
        maxValue = quantity.parseValue(maxText);
    }

    public static List<String> listKeys() {
        return Arrays.stream(values()).map(ClusterSetting::getKey).toList();
    }

    /** Returns the setting named {@code key}, or throws an {@link IllegalArgumentException}. */
    public static ClusterSetting parseKey(String key) {
        if (!listKeys().contains(key)) {
            throw new IllegalArgumentException("unknown key; expected one of " + listKeys());
        }
        return valueOf(key.toUpperCase(Locale.ROOT));
    }

    /** Returns the name in {@code node.yaml}, in the API and in the controller's stored state. */
    public String getKey() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Role getRole() {
        return role;
    }

    public long getDefaultValue() {
        return defaultValue;
    }

    /** Parses a value in this setting's range, or throws an {@link IllegalArgumentException}. */
    public long parseValue(String text) {
        return quantity.parseValue(text, minValue, maxValue);
    }

    public String formatValue(long value) {
        return quantity.formatValue(value);
    }
}
