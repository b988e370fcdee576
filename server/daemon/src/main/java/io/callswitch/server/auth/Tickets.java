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

/**
 * Short-lived credentials for browsers, whose {@code EventSource} and {@code WebSocket} cannot set headers. A ticket
 * is signed with the cluster secret, so every node accepts it without shared state. It has only the {@code events}
 * scope, and is valid for one path and one filter.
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

    private static final Pattern SYNTAX = Pattern.compile("v1\\.(\\d{1,12})\\.(.+)\\.([\\w~-]+)");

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

    /** During a rotation, the ticket has one signature for each secret. */
    public String createTicket(String tokenId, Instant expiry, String path, Map<String, List<String>> query) {
        String claims = "v1." + expiry.getEpochSecond() + "." + tokenId;
        return claims + "." + String.join(SIGNATURE_SEPARATOR, signClaims(claims, path, query));
    }

    private List<String> signClaims(String claims, String path, Map<String, List<String>> query) {
        List<String> signedFields = new ArrayList<>(List.of("ticket", claims, path));
        new TreeMap<>(query).forEach((name, values) -> {
            if (!UNSIGNED_PARAMETERS.contains(name)) {
                values.forEach(value -> signedFields.addAll(List.of(name, value)));
            }
        });
        return clusterSecrets.get().stream()
                .map(secret ->
                        Base64.getUrlEncoder().withoutPadding().encodeToString(Hmac.signFields(secret, signedFields)))
                .toList();
    }

    /** Returns the sender of a request that carries {@code ticket}, or throws a {@link ProblemException}. */
    public Principal authenticateTicket(String ticket, String path, Map<String, List<String>> query) {
        Matcher matcher = SYNTAX.matcher(ticket);
        if (!matcher.matches()) {
            throw new ProblemException(
                    ErrorCode.UNAUTHORIZED, "The ticket is malformed. Get one from POST /v1/tickets.");
        }
        Instant expiry = Instant.ofEpochSecond(Long.parseLong(matcher.group(1)));
        List<String> signatures = List.of(matcher.group(3).split(SIGNATURE_SEPARATOR, 2));
        if (signClaims(ticket.substring(0, matcher.end(2)), path, query).stream()
                .noneMatch(expected -> signatures.stream()
                        .anyMatch(actual -> MessageDigest.isEqual(
                                expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8))))) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The ticket was not issued for this path and query.");
        }
        if (!tokens.getTime().isBefore(expiry)) {
            throw new ProblemException(ErrorCode.UNAUTHORIZED, "The ticket expired at " + expiry + ".");
        }
        return tokens.requireUnexpired(tokens.getPrincipal(matcher.group(2)).toTicketHolder(expiry));
    }
}
