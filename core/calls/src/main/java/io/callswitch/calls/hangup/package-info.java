/** Ends legs and calls, and releases the legs that are left alone. */
@NullMarked
package io.callswitch.calls.hangup;

import org.jspecify.annotations.NullMarked;
