/** Seeded faults and operator actions, within the fault model. */
@NullMarked
package io.callswitch.simulation.fault;

import org.jspecify.annotations.NullMarked;
