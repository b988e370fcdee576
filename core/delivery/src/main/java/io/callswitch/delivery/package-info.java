/** A gateway and its delivery loops. */
@NullMarked
package io.callswitch.delivery;

import org.jspecify.annotations.NullMarked;
