package io.callswitch.server.auth;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.transport.Hmac;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Short-lived credentials for browsers, whose {@code EventSource} and {@code WebSocket} cannot set headers. A ticket
 * is signed with the cluster secret, so every node accepts it without shared state. A read ticket has the {@code events}
 * scope, and is valid for one path and one filter. A command ticket has no scope but a {@link CommandGrant}. The signature
 * covers the prefix, so neither kind passes for the other.
 */
public final class Tickets {
    public static final String QUERY_PARAMETER = "ticket";

    /** The parameters that a client chooses for each connection, which the signature does not cover. */
    private static final Set<String> UNSIGNED_PARAMETERS = Set.of(
            QUERY_PARAMETER,
            "after_offset",
            "after_time",
            "after",
            "heartbeat_ms",
            "movable",
            "instance_id",
            "attempt",
            "resume_epoch");

    private static final String READ_PREFIX = "v1.";
    private static final String COMMAND_PREFIX = "c1.";
    private static final String COMMAND_HEADER_PREFIX = "Bearer " + COMMAND_PREFIX;
    private static final Pattern READ_SYNTAX =
            Pattern.compile("(?<claims>v1\\.(?<expiry>\\d{1,12})\\.(?<token>.+))\\.(?<signatures>[\\w~-]+)");
    private static final Pattern COMMAND_SYNTAX = Pattern.compile(
            "(?<claims>c1\\.(?<expiry>\\d{1,12})\\.(?<token>[^.]+)\\.(?<grant>[\\d-]+\\.[\\w-]+))\\.(?<signatures>[\\w~-]+)");

    private static final Pattern READ_PATH =
            Pattern.compile("/v1/(events|snapshot|cluster|(calls|subscriptions)(/[^/]+(/events)?)?)");
    private static final Pattern COMMAND_ROUTE =
            Pattern.compile("GET /v1/commands|POST /v1/(calls|legs)/[^/]+/commands");

    private static final String SIGNATURE_SEPARATOR = "~";

    private final Supplier<List<String>> clusterSecrets;
    private final TokenAuthenticator tokens;

    public Tickets(Supplier<List<String>> clusterSecrets, TokenAuthenticator tokens) {
        this.clusterSecrets = clusterSecrets;
        this.tokens = tokens;
    }

    /** Returns the first whole second that is more than {@code lifetimeSeconds} away. */
    public Instant computeExpiry(int lifetimeSeconds) {
        return tokens.getTime().plusSeconds(lifetimeSeconds + 1L).truncatedTo(ChronoUnit.SECONDS);
    }

    /** Returns whether a read ticket is valid for {@code rawPath}. A switch node issues tickets for routes that only gateways have. */
    public static boolean isReadPath(String rawPath) {
        return READ_PATH.matcher(rawPath).matches();
    }

    public String createReadTicket(String tokenId, Instant expiry, String path, Map<String, List<String>> query) {
        return signTicket(READ_PREFIX + expiry.getEpochSecond() + "." + tokenId, listSignedFields(path, query));
    }

    public String createCommandTicket(String tokenId, Instant expiry, CommandGrant grant) {
        return signTicket(
                COMMAND_PREFIX + expiry.getEpochSecond() + "." + tokenId + "." + grant.formatClaim(), List.of());
    }

    /** Returns the command ticket that an {@code Authorization} header has in place of a token, or null. */
    public static @Nullable String findInHeader(@Nullable String authorization) {
        return authorization != null
                        && authorization.regionMatches(
                                true, 0, COMMAND_HEADER_PREFIX, 0, COMMAND_HEADER_PREFIX.length())
                ? authorization
                        .substring(COMMAND_HEADER_PREFIX.length() - COMMAND_PREFIX.length())
                        .strip()
                : null;
    }

    /** Returns the sender of a request that carries {@code ticket}, or throws a {@link ProblemException}. */
    public Principal authenticateTicket(String ticket, String method, String rawPath, Map<String, List<String>> query) {
        boolean forCommands = ticket.startsWith(COMMAND_PREFIX);
        Matcher matcher = (forCommands ? COMMAND_SYNTAX : READ_SYNTAX).matcher(ticket);
        if (!matcher.matches()) {
            throw new ProblemException(
                    ErrorCode.UNAUTHORIZED, "The ticket is malformed. Get one from POST /v1/tickets.");
        }
        if (forCommands && !hasValidSignature(matcher, List.of())) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The ticket was altered, or is of another cluster.");
        }
        if (!forCommands && !(method.equals("GET") && hasValidSignature(matcher, listSignedFields(rawPath, query)))) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The ticket was not issued for this path and query.");
        }
        Instant expiry = Instant.ofEpochSecond(Long.parseLong(matcher.group("expiry")));
        if (!tokens.getTime().isBefore(expiry)) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The ticket expired at " + expiry + ".");
        }
        if (forCommands && !COMMAND_ROUTE.matcher(method + " " + rawPath).matches()) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN, "A command ticket can only send commands to existing calls.");
        }
        CommandGrant grant = forCommands ? CommandGrant.parseClaim(matcher.group("grant")) : null;
        return tokens.requireUnexpired(
                tokens.getPrincipal(matcher.group("token")).toTicketHolder(expiry, grant));
    }

    private static List<String> listSignedFields(String path, Map<String, List<String>> query) {
        List<String> fields = new ArrayList<>(List.of(path));
        new TreeMap<>(query).forEach((name, values) -> {
            if (!UNSIGNED_PARAMETERS.contains(name)) {
                values.forEach(value -> fields.addAll(List.of(name, value)));
            }
        });
        return fields;
    }

    /** During a rotation, the ticket has one signature for each secret. */
    private String signTicket(String claims, List<String> requestFields) {
        return claims + "." + String.join(SIGNATURE_SEPARATOR, computeSignatures(claims, requestFields));
    }

    private List<String> computeSignatures(String claims, List<String> requestFields) {
        List<String> signedFields = new ArrayList<>(List.of("ticket", claims));
        signedFields.addAll(requestFields);
        return clusterSecrets.get().stream()
                .map(secret ->
                        Base64.getUrlEncoder().withoutPadding().encodeToString(Hmac.signFields(secret, signedFields)))
                .toList();
    }

    private boolean hasValidSignature(Matcher ticket, List<String> requestFields) {
        List<String> signatures = List.of(ticket.group("signatures").split(SIGNATURE_SEPARATOR, 2));
        return computeSignatures(ticket.group("claims"), requestFields).stream()
                .anyMatch(expected -> signatures.stream()
                        .anyMatch(actual -> MessageDigest.isEqual(
                                expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8))));
    }
}
