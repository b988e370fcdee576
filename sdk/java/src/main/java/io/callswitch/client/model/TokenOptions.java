package io.callswitch.client.model;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The restrictions of a new token.
 *
 * @param redact what it can neither read nor search: {@code numbers}, {@code content} or both
 */
public record TokenOptions(
        List<String> redact,
        @Nullable Instant expiresAt,
        @Nullable String tenant) {
    public static final TokenOptions NONE = new TokenOptions(List.of(), null, null);

    public TokenOptions {
        redact = List.copyOf(redact);
    }

    public TokenOptions withRedact(String... policies) {
        return new TokenOptions(List.of(policies), expiresAt, tenant);
    }

    public TokenOptions withExpiresAt(Instant time) {
        return new TokenOptions(redact, time, tenant);
    }

    /** Sets the tenant whose calls the token reaches, or {@code *} for all. */
    public TokenOptions withTenant(String newTenant) {
        return new TokenOptions(redact, expiresAt, newTenant);
    }

    /** Returns the fields that are set, by their names in the API. */
    public Map<String, Object> toMap() {
        Map<String, Object> fields = new LinkedHashMap<>();
        if (!redact.isEmpty()) {
            fields.put("redact", redact);
        }
        if (expiresAt != null) {
            fields.put("expires_at", expiresAt.toString());
        }
        if (tenant != null) {
            fields.put("tenant", tenant);
        }
        return fields;
    }
}
