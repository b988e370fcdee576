/** Filters, fan-out and catch-up on a gateway. */
@NullMarked
package io.callswitch.delivery;

import org.jspecify.annotations.NullMarked;
