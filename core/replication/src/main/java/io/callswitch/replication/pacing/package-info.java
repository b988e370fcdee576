/** Decides when groups send, sync and apply their entries. */
@NullMarked
package io.callswitch.replication.pacing;

import org.jspecify.annotations.NullMarked;
