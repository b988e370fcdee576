package io.callswitch.calls.json;

import io.callswitch.protocol.proto.TokenRecord.RedactionPolicy;
import java.util.Collection;

/**
 * The fields that a reader must not get or search. Whatever shares a rendering or a search between readers must have this value in its
 * key. {@code RedactionTest} classifies every field of an event and a call.
 */
public enum Redaction {
    NONE,
    NUMBERS,
    CONTENT,
    ALL;

    /** Replaces a text, so that a redacted document has the same required fields as any other. */
    public static final String PLACEHOLDER = "[redacted]";

    public static Redaction fromPolicies(Collection<RedactionPolicy> policies) {
        if (policies.contains(RedactionPolicy.NUMBERS)) {
            return policies.contains(RedactionPolicy.CONTENT) ? ALL : NUMBERS;
        }
        return policies.contains(RedactionPolicy.CONTENT) ? CONTENT : NONE;
    }

    /** Covers the phone numbers and addresses of calls and legs. */
    public boolean hidesNumbers() {
        return this == NUMBERS || this == ALL;
    }

    /** Covers what was said, typed or played, and the data of applications. */
    public boolean hidesContent() {
        return this == CONTENT || this == ALL;
    }

    /** An empty {@code number} stays empty. */
    public String redactNumber(String number) {
        return hidesNumbers() && !number.isEmpty() ? PLACEHOLDER : number;
    }
}
