/** Messages and identifiers that several modules share. */
@NullMarked
package io.callswitch.protocol;

import org.jspecify.annotations.NullMarked;
