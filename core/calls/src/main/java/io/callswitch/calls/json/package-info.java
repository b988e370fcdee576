/** The public JSON of commands, signals, responses, calls and events. */
@NullMarked
package io.callswitch.calls.json;

import org.jspecify.annotations.NullMarked;
