/** Moves streams between gateways. */
@NullMarked
package io.callswitch.delivery.balance;

import org.jspecify.annotations.NullMarked;
