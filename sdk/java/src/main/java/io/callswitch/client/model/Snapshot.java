package io.callswitch.client.model;

import java.util.List;

/** The live calls as of {@code offset}. A stream that starts after {@code offset} has every later change. */
public record Snapshot(long offset, List<Call> calls) {}
