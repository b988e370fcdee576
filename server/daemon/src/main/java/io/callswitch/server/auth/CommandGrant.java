package io.callswitch.server.auth;

import io.callswitch.protocol.proto.Command;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a command ticket allows: commands of {@code types}, to the calls in which {@code agentId} has a leg. */
public record CommandGrant(String agentId, List<Command.Type> types) {
    /** A creation addresses no call of the agent, and a fallback would run commands that the ticket does not list. */
    public static final List<Command.Type> GRANTABLE_TYPES = List.copyOf(EnumSet.complementOf(EnumSet.of(
            Command.Type.TYPE_UNSPECIFIED,
            Command.Type.UNRECOGNIZED,
            Command.Type.ORIGINATE,
            Command.Type.INCOMING,
            Command.Type.SET_FALLBACK)));

    /** Returns text that needs no escape in a URL. */
    String formatClaim() {
        return types.stream().map(type -> Integer.toString(type.getNumber())).collect(Collectors.joining("-")) + "."
                + Base64.getUrlEncoder().withoutPadding().encodeToString(agentId.getBytes(StandardCharsets.UTF_8));
    }

    /** {@code claim} is a result of {@link #formatClaim}. A type of a later release is dropped. */
    static CommandGrant parseClaim(String claim) {
        int separatorIndex = claim.indexOf('.');
        List<Integer> numbers = Stream.of(claim.substring(0, separatorIndex).split("-", -1))
                .map(Integer::valueOf)
                .toList();
        return new CommandGrant(
                new String(Base64.getUrlDecoder().decode(claim.substring(separatorIndex + 1)), StandardCharsets.UTF_8),
                GRANTABLE_TYPES.stream()
                        .filter(type -> numbers.contains(type.getNumber()))
                        .toList());
    }
}
