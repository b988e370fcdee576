package io.callswitch.comparison.broker;

import io.callswitch.config.ConfigFiles;
import io.callswitch.launcher.LaunchException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The content of tunings files: each tuning's own settings, by name. */
public record Tunings(Map<String, Map<String, String>> tunings) {
    private static final String PARENT_KEY = "extends";
    private static final Pattern PASS_THROUGH_KEY =
            Pattern.compile("(server|topic|client|producer|consumer|jetstream|environment)\\..+");

    /** A later file adds tunings, and replaces single settings of earlier ones. */
    public static Tunings readFiles(List<Path> files) {
        return ConfigFiles.readFiles(files, new Tunings(Map.of()), Tunings.class);
    }

    public Tuning resolveTuning(String name) {
        return new Tuning(name, resolveSettings(name, new HashSet<>()));
    }

    private Map<String, String> resolveSettings(String name, Set<String> visitedNames) {
        Map<String, String> declared = tunings.get(name);
        if (declared == null) {
            throw new LaunchException("The tuning " + name + " is not one of " + tunings.keySet() + ".");
        }
        if (!visitedNames.add(name)) {
            throw new LaunchException("The tuning " + name + " extends itself.");
        }
        Map<String, String> settings = new TreeMap<>(declared);
        String parentName = settings.remove(PARENT_KEY);
        if (parentName != null) {
            Map<String, String> inherited = resolveSettings(parentName, visitedNames);
            for (String key : settings.keySet()) {
                if (!inherited.containsKey(key)
                        && !PASS_THROUGH_KEY.matcher(key).matches()) {
                    throw new LaunchException("The tuning " + name + " has the unknown key " + key + ".");
                }
            }
            inherited.forEach(settings::putIfAbsent);
        }
        return settings;
    }
}
