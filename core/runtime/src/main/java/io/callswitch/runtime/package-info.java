/** The interfaces through which the deterministic core reaches time, network and disk. */
@NullMarked
package io.callswitch.runtime;

import org.jspecify.annotations.NullMarked;
