/** The production nodes on simulated machines, and the record of their feed. */
@NullMarked
package io.callswitch.simulation.cluster;

import org.jspecify.annotations.NullMarked;
