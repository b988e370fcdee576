/** Finds the event files that mention a call or a number. */
@NullMarked
package io.callswitch.archive.index;

import org.jspecify.annotations.NullMarked;
