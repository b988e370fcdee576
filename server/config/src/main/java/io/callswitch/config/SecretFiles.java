package io.callswitch.config;

import io.callswitch.transport.disk.FileOperations;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Lets a key such as {@code cluster.secret_file} name the file that has the value of {@code cluster.secret}. */
public final class SecretFiles {
    private static final String FILE_SUFFIX = "_file";

    private SecretFiles() {}

    /** Returns {@code configFiles} and the secret files that they name. */
    public static List<Path> listSourceFiles(List<Path> configFiles) {
        List<Path> files = new ArrayList<>(configFiles);
        for (Path configFile : configFiles) {
            listReferences(ConfigFiles.readTree(configFile), configFiles.getFirst())
                    .forEach(reference -> files.add(reference.file()));
        }
        return files;
    }

    /** Replaces each file's key in {@code tree}, the content of {@code configFile}. Relative paths start beside {@code firstConfigFile}. */
    static void readSecrets(ObjectNode tree, Path configFile, Path firstConfigFile) {
        for (Reference reference : listReferences(tree, firstConfigFile)) {
            ObjectNode section = reference.section();
            String key = reference.keyPrefix() + reference.name();
            String prefix = configFile + ": " + key + FILE_SUFFIX + ": ";
            if (section.hasNonNull(reference.name())) {
                throw new ConfigException(prefix + "replaces " + key + "; remove one of them");
            }
            section.remove(reference.name() + FILE_SUFFIX);
            try {
                String content = FileOperations.callUnchecked(
                        "read", reference.file(), () -> Files.readString(reference.file()));
                // Editors add a byte order mark or a line break.
                section.put(reference.name(), content.replace("\uFEFF", "").strip());
            } catch (UncheckedIOException exception) {
                throw new ConfigException(prefix + exception.getMessage(), exception);
            }
        }
    }

    private static List<Reference> listReferences(ObjectNode tree, Path firstConfigFile) {
        List<Reference> references = new ArrayList<>();
        collectReferences(tree, "", firstConfigFile, references);
        return references;
    }

    private static void collectReferences(
            ObjectNode section, String keyPrefix, Path firstConfigFile, List<Reference> references) {
        section.forEachEntry((String name, JsonNode value) -> {
            if (value instanceof ObjectNode child) {
                collectReferences(child, keyPrefix + name + ".", firstConfigFile, references);
            } else if (name.endsWith("secret" + FILE_SUFFIX) && value.isString()) {
                references.add(new Reference(
                        section,
                        keyPrefix,
                        name.substring(0, name.length() - FILE_SUFFIX.length()),
                        firstConfigFile.toAbsolutePath().resolveSibling(value.asString())));
            }
        });
    }

    private record Reference(ObjectNode section, String keyPrefix, String name, Path file) {}
}
