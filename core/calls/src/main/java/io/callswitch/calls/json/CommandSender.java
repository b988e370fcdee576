package io.callswitch.calls.json;

/** What a command takes from its credential instead of its body. {@code agentId} is empty unless that is an agent's ticket. */
public record CommandSender(String application, String agentId) {
    public static final CommandSender ANONYMOUS = new CommandSender("", "");
}
