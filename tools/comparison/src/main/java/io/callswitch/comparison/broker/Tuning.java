package io.callswitch.comparison.broker;

import io.callswitch.launcher.LaunchException;
import java.util.Map;
import java.util.TreeMap;

/** One named configuration of a peer, including the settings that it inherits. */
public record Tuning(String name, Map<String, String> settings) {
    public String getString(String key) {
        String value = settings.get(key);
        if (value == null) {
            throw new LaunchException(name + ": " + key + " is missing.");
        }
        return value;
    }

    public int getInteger(String key) {
        try {
            return Integer.parseUnsignedInt(getString(key));
        } catch (NumberFormatException exception) {
            throw new LaunchException(
                    name + ": " + key + " must be a non-negative integer, but is " + getString(key) + ".", exception);
        }
    }

    public int getPositiveInteger(String key) {
        int value = getInteger(key);
        if (value < 1) {
            throw new LaunchException(name + ": " + key + " must be positive, but is " + value + ".");
        }
        return value;
    }

    /** Returns a mutable copy of the settings whose keys start with {@code section} and a dot, without that prefix. */
    public Map<String, String> getSection(String section) {
        Map<String, String> values = new TreeMap<>();
        settings.forEach((key, value) -> {
            if (key.startsWith(section + ".")) {
                values.put(key.substring(section.length() + 1), value);
            }
        });
        return values;
    }
}
