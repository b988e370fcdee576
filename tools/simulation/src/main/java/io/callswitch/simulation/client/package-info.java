/** Applications and phones, which report what they send and receive to the checker. */
@NullMarked
package io.callswitch.simulation.client;

import org.jspecify.annotations.NullMarked;
