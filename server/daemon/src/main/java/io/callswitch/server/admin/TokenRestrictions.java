package io.callswitch.server.admin;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.protocol.proto.TokenRecord.RedactionPolicy;
import io.callswitch.server.http.Json;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import tools.jackson.core.JsonGenerator;

/** Reads and writes the fields {@code redact} and {@code expires_at} of a token. */
public record TokenRestrictions(InstantSource clock, BooleanSupplier canWriteFormat4) {
    private static final List<RedactionPolicy> POLICIES = List.of(RedactionPolicy.NUMBERS, RedactionPolicy.CONTENT);
    private static final Instant MAX_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    /** Returns {@code token} with the restrictions of {@code fields}, or throws a {@link ProblemException}. */
    TokenRecord restrictToken(TokenRecord token, RequestFields fields) {
        TokenRecord restricted = token.toBuilder()
                .addAllRedact(
                        fields.readEnums("redact", POLICIES).stream().sorted().toList())
                .setExpiresAtMicros(fields.hasField("expires_at") ? readExpiryMicros(fields) : 0)
                .build();
        if (restricted.getRedactCount() > 0 && token.getScopesList().contains(Scope.ADMIN)) {
            throw RequestFields.createProblem(
                    "redact", "excludes the scope admin, which can create a token with no redaction");
        }
        if (!restricted.equals(token) && !canWriteFormat4.getAsBoolean()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE, "redact and expires_at need every node and trunk to run release 0.4.0.");
        }
        return restricted;
    }

    private long readExpiryMicros(RequestFields fields) {
        Instant expiry = fields.requireTime("expires_at").truncatedTo(ChronoUnit.MICROS);
        Instant now = clock.instant();
        if (!expiry.isAfter(now) || expiry.isAfter(MAX_EXPIRY)) {
            throw RequestFields.createProblem(
                    "expires_at", "must be after the cluster's time, " + now + ", and before the year 10000");
        }
        return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, expiry));
    }

    static void writeProperties(JsonGenerator generator, TokenRecord token) {
        if (token.getRedactCount() > 0) {
            Json.writeStrings(
                    generator,
                    "redact",
                    token.getRedactList().stream().map(Json::formatEnum).toList());
        }
        if (token.getExpiresAtMicros() != 0) {
            generator.writeStringProperty(
                    "expires_at",
                    Instant.EPOCH
                            .plus(token.getExpiresAtMicros(), ChronoUnit.MICROS)
                            .toString());
        }
    }
}
