/** The trunk SDK, with which an adapter connects phones to the switch. */
@NullMarked
package io.callswitch.trunk;

import org.jspecify.annotations.NullMarked;
