/** Judges what clients sent and received against the promises. */
@NullMarked
package io.callswitch.checker;

import org.jspecify.annotations.NullMarked;
