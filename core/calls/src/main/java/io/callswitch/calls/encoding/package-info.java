/** Writes and patches the encoded forms of calls, events, directives and commands. */
@NullMarked
package io.callswitch.calls.encoding;

import org.jspecify.annotations.NullMarked;
