package io.callswitch.archive.format;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import io.callswitch.client.model.Json;
import java.security.SecureRandom;
import java.util.HexFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The object that marks a store as an archive, with its format and a random id. */
public final class ArchiveIdentity {
    private static final String KEY = "archive.json";
    private static final int FORMAT = 1;

    private ArchiveIdentity() {}

    /** Creates the archive unless it exists, checks that the store enforces the conditions of writes, and returns the id. */
    public static String createArchive(ObjectStore store) {
        String id = HexFormat.of().toHexDigits(new SecureRandom().nextInt());
        if (store.readObject(KEY) == null) {
            store.createObject(
                    KEY,
                    Json.MAPPER.writeValueAsBytes(
                            Json.MAPPER.createObjectNode().put("format", FORMAT).put("id", id)));
        }
        String archiveId = readId(store);
        String probeKey = "probe-" + id;
        byte[] content = {0};
        store.putObject(probeKey, content);
        boolean ignoresConditions =
                store.createObject(probeKey, content) || store.replaceObject(probeKey, "\"0\"", content);
        store.deleteObject(probeKey);
        if (ignoresConditions) {
            throw new ArchiveException(
                    store + " ignores If-None-Match or If-Match on a write, so it cannot keep events exactly once.");
        }
        return archiveId;
    }

    /** Throws unless {@code store} has an archive that this release can read. */
    public static String readId(ObjectStore store) {
        StoredObject object = store.readObject(KEY);
        if (object == null) {
            throw new ArchiveException(store + " has no archive: " + KEY + " is missing.");
        }
        try {
            JsonNode identity = Json.MAPPER.readTree(object.content());
            if (identity.required("format").asInt() != FORMAT) {
                throw new ArchiveException("%s has the format %s, but this release reads %d."
                        .formatted(store, identity.path("format"), FORMAT));
            }
            return identity.required("id").asString();
        } catch (JacksonException exception) {
            throw new ArchiveException(KEY, exception);
        }
    }
}
