/** Decides when leaders release their entries to the followers and the disk. */
@NullMarked
package io.callswitch.replication.pacing;

import org.jspecify.annotations.NullMarked;
