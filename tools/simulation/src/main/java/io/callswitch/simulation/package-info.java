/** The whole cluster, with clients, phones and faults, on one seeded thread. */
@NullMarked
package io.callswitch.simulation;

import org.jspecify.annotations.NullMarked;
