package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.TokenOptions;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Manages applications' bearer tokens. */
@Command(
        name = "token",
        description = {
            "Create, list and revoke applications' tokens.",
            "To rotate a token, create a second one for the application, deploy it, and revoke the first."
        })
public final class TokenCommand {
    @Command(
            name = "create",
            description =
                    "Create a token and print it. It cannot be shown again. It belongs to --tenant, or else to the tenant default.")
    void createToken(
            @Parameters(paramLabel = "APPLICATION", description = "The owner of request ids and subscriptions.")
                    String application,
            @Option(
                            names = "--scopes",
                            split = ",",
                            defaultValue = "events,commands",
                            paramLabel = "SCOPE",
                            description = "Any of events, commands, trunk, admin and metrics.")
                    List<String> scopes,
            @Option(
                            names = "--redact",
                            split = ",",
                            paramLabel = "POLICY",
                            description = "What the token cannot read or search: numbers, content or both.")
                    @Nullable
                    List<String> redact,
            @Option(
                            names = "--expires-at",
                            paramLabel = "TIME",
                            description = "When the token stops working, such as 2027-02-01T00:00:00Z.")
                    @Nullable
                    Instant expiresAt,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode result = client.getAdministration()
                    .createToken(
                            application,
                            scopes,
                            new TokenOptions(
                                    Objects.requireNonNullElse(redact, List.of()), expiresAt, /* tenant= */ null))
                    .join();
            output.printResult(result, result.path("token").asString());
        }
    }

    @Command(name = "list", description = "List the tokens, without their secrets.")
    void listTokens(@Mixin ConnectionOptions connection, @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode result = client.getAdministration().listTokens().join();
            if (output.isJson()) {
                output.printLine(result.toString());
            } else {
                output.printTable(
                        List.of("TOKEN ID", "APPLICATION", "SCOPES", "CREATED", "REDACT", "EXPIRES", "TENANT"),
                        List.of("token_id", "application", "scopes", "created_at", "redact", "expires_at", "tenant"),
                        result.path("tokens"));
            }
        }
    }

    @Command(name = "revoke", description = "Revoke a token and close its open streams.")
    void revokeToken(
            @Parameters(paramLabel = "TOKEN_ID", description = "An id from 'token list'.") String tokenId,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            output.printResult(
                    client.getAdministration().revokeToken(tokenId).join(), "Token " + tokenId + " is revoked.");
        }
    }
}
