/** What the peers have in common: servers, tunings and the client interface. */
@NullMarked
package io.callswitch.comparison.broker;

import org.jspecify.annotations.NullMarked;
