package io.callswitch.client.model;

import java.time.Instant;

/** A short-lived credential for a browser. {@code path} includes {@code ticket}, and is valid on any gateway. */
public record Ticket(String ticket, String path, Instant expiresAt) {}
