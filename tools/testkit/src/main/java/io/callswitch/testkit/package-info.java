/** A seeded, simulated implementation of the runtime interfaces. */
@NullMarked
package io.callswitch.testkit;

import org.jspecify.annotations.NullMarked;
