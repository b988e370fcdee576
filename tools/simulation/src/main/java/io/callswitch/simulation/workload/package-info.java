/** Seeded random commands, signals, queries and consumers. */
@NullMarked
package io.callswitch.simulation.workload;

import org.jspecify.annotations.NullMarked;
