/** Judges whether the local node is fast enough to lead. */
@NullMarked
package io.callswitch.replication.health;

import org.jspecify.annotations.NullMarked;
