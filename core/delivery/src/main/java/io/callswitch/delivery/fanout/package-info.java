/** Matches pages against the filters of streams, and sends the results. */
@NullMarked
package io.callswitch.delivery.fanout;

import org.jspecify.annotations.NullMarked;
