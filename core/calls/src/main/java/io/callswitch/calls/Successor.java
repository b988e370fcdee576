package io.callswitch.calls;

import java.util.List;

/** A call that replaced another, with the legs that moved to it. */
public record Successor(String callId, List<String> legIds) {}
