/** Applies a phone's signals to its call. */
@NullMarked
package io.callswitch.calls.signal;

import org.jspecify.annotations.NullMarked;
