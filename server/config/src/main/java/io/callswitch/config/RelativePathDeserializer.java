package io.callswitch.config;

import java.nio.file.Path;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;

/** Resolves a path against the directory of the file in the context attribute {@code Path.class}. */
final class RelativePathDeserializer extends ValueDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) {
        var file = (Path) context.getAttribute(Path.class);
        String path = context.readValue(parser, String.class);
        if (path.isBlank()) {
            throw new IllegalArgumentException("must not be empty");
        }
        return file.toAbsolutePath().resolveSibling(path);
    }
}
