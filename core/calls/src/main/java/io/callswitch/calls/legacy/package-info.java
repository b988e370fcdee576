/** Handles calls and events that earlier releases stored. */
@NullMarked
package io.callswitch.calls.legacy;

import org.jspecify.annotations.NullMarked;
