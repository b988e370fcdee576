package io.callswitch.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.disk.FileOperations;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Maps YAML or JSON files with {@code snake_case} keys to records, and back. */
public final class ConfigFiles {
    private static final ObjectMapper MAPPER = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .enable(
                    MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS,
                    MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(YAMLWriteFeature.WRITE_DOC_START_MARKER)
            .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .changeDefaultPropertyInclusion(inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
            .addModule(DurationModule.createModule())
            .addModule(new SimpleModule()
                    .addSerializer(Path.class, ToStringSerializer.instance)
                    .addDeserializer(Path.class, new RelativePathDeserializer())
                    .addSerializer(HostPort.class, ToStringSerializer.instance))
            .build();

    private ConfigFiles() {}

    /**
     * Reads {@code files} over {@code defaults}. A later file replaces single keys of the earlier ones. Relative
     * paths start at the directory of the first file.
     *
     * @throws ConfigException if a file is unreadable or the result is invalid
     */
    public static <T> T readFiles(List<Path> files, Object defaults, Class<T> type) {
        return readFiles(files, ConfigFiles::readTree, defaults, type);
    }

    /** The same, with {@code treeReader} in place of {@link #readTree}. */
    public static <T> T readFiles(
            List<Path> files, Function<Path, ObjectNode> treeReader, Object defaults, Class<T> type) {
        ObjectNode merged = toTree(defaults);
        SequencedMap<Path, ObjectNode> treesByFile = new LinkedHashMap<>();
        for (Path file : files) {
            ObjectNode tree = treeReader.apply(file);
            SecretFiles.readSecrets(tree, file, files.getFirst());
            treesByFile.put(file, tree);
            mergeTree(merged, tree);
        }
        try {
            return MAPPER.reader().withAttribute(Path.class, files.getFirst()).treeToValue(merged, type);
        } catch (JacksonException exception) {
            throw createKeyError(exception, treesByFile);
        }
    }

    public static ObjectNode toTree(Object value) {
        return MAPPER.valueToTree(value);
    }

    public static String formatYaml(Object value) {
        return MAPPER.writeValueAsString(value);
    }

    /** Sets each dotted key of {@code settings}, such as {@code log.level}, to its value, which is parsed as YAML. */
    public static void applySettings(ObjectNode tree, Map<String, String> settings) {
        settings.forEach((key, value) -> {
            List<String> names = List.of(key.split("\\.", -1));
            try {
                ObjectNode section = tree;
                for (String name : names.subList(0, names.size() - 1)) {
                    section = section.withObjectProperty(name);
                }
                section.set(names.getLast(), MAPPER.readTree(value));
            } catch (JacksonException exception) {
                throw new ConfigException("Invalid setting " + key + "=" + value, exception);
            }
        });
    }

    public static ObjectNode readTree(Path file) {
        byte[] content;
        try {
            content = FileOperations.callUnchecked("read", file, () -> Files.readAllBytes(file));
        } catch (UncheckedIOException exception) {
            throw new ConfigException(String.valueOf(exception.getMessage()), exception);
        }
        try {
            return Objects.requireNonNullElseGet(MAPPER.readValue(content, ObjectNode.class), MAPPER::createObjectNode);
        } catch (MismatchedInputException exception) {
            throw new ConfigException(
                    file
                            + ": is empty or does not start with a key; expected one mapping of keys to values, as in \"key: value\""
                            + describeNonBreakingSpace(content),
                    exception);
        } catch (JacksonException exception) {
            // The parser's indented lines quote the file, which holds secrets.
            String reason = exception
                    .getOriginalMessage()
                    .lines()
                    .filter(line -> !line.startsWith("    "))
                    .map(line -> line.replace("in reader,", "at").strip())
                    .collect(Collectors.joining(" "));
            throw new ConfigException(file + ": " + reason + describeNonBreakingSpace(content), exception);
        }
    }

    /** Text that was copied from a web page can have this character, which looks like a space and is none in YAML. */
    private static String describeNonBreakingSpace(byte[] content) {
        String text = new String(content, StandardCharsets.UTF_8);
        int index = text.indexOf('\u00A0');
        return index < 0
                ? ""
                : " (line " + text.substring(0, index + 1).lines().count() + " has a non-breaking space, U+00A0)";
    }

    private static void mergeTree(ObjectNode target, ObjectNode source) {
        for (Map.Entry<String, JsonNode> entry : source.properties()) {
            if (entry.getValue() instanceof ObjectNode section
                    && target.get(entry.getKey()) instanceof ObjectNode existing) {
                mergeTree(existing, section);
            } else if (!entry.getValue().isNull()) {
                target.set(entry.getKey(), entry.getValue().deepCopy());
            }
        }
    }

    private static ConfigException createKeyError(
            JacksonException exception, SequencedMap<Path, ObjectNode> treesByFile) {
        List<String> names = new ArrayList<>();
        for (JacksonException.Reference reference : exception.getPath()) {
            if (reference.getPropertyName() != null) {
                names.add(reference.getPropertyName());
            } else if (reference.getIndex() >= 0) {
                names.add(String.valueOf(reference.getIndex()));
            }
        }
        if (exception.getCause() instanceof InvalidKeyException invalid) {
            names.add(invalid.getKey());
        }
        String key = String.join(".", names);
        Path file = findDefiningFile(JsonPointer.compile("/" + key.replace('.', '/')), treesByFile);
        return new ConfigException(file + ": " + key + ": " + describeError(exception), exception);
    }

    /** Returns the last file that defines {@code key} or, if the key is missing, its nearest section. */
    private static Path findDefiningFile(JsonPointer key, SequencedMap<Path, ObjectNode> treesByFile) {
        return streamKeyAndSections(key)
                .flatMap(pointer -> treesByFile.reversed().entrySet().stream()
                        .filter(entry -> definesKey(entry.getValue(), pointer)))
                .findFirst()
                .orElse(treesByFile.firstEntry())
                .getKey();
    }

    /** A list is replaced as a whole, so it defines every key inside it. */
    private static boolean definesKey(ObjectNode tree, JsonPointer key) {
        return !tree.at(key).isMissingNode()
                || streamKeyAndSections(key).map(tree::at).anyMatch(JsonNode::isArray);
    }

    private static Stream<JsonPointer> streamKeyAndSections(JsonPointer key) {
        return Stream.iterate(key, pointer -> !pointer.matches(), JsonPointer::head);
    }

    private static String describeError(JacksonException exception) {
        if (exception.getCause() != null) {
            return exception.getCause() instanceof InvalidKeyException invalid
                    ? invalid.getReason()
                    : String.valueOf(exception.getCause().getMessage());
        }
        return switch (exception) {
            case UnrecognizedPropertyException unknown ->
                "unknown key; expected one of "
                        + unknown.getKnownPropertyIds().stream()
                                .map(String::valueOf)
                                .sorted()
                                .toList();
            case MismatchedInputException mismatch
            when mismatch.getTargetType() != null -> "expected " + describeType(mismatch.getTargetType());
            default -> exception.getOriginalMessage();
        };
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        return switch (type.getSimpleName()) {
            case "boolean" -> "true or false";
            case "int", "long", "Integer", "Long" -> "an integer";
            case "double" -> "a number";
            case "String", "Path" -> "a string";
            case "HostPort" -> "host:port";
            default -> "a mapping";
        };
    }
}
