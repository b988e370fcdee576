package io.callswitch.calls.json;

/** What a command takes from its credential instead of its body. */
public record CommandSender(String application) {
    public static final CommandSender ANONYMOUS = new CommandSender("");
}
