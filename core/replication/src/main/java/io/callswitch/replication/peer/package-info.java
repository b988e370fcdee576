/** What one node exchanges with the others independently of any group: batches, heartbeats and disk positions. */
@NullMarked
package io.callswitch.replication.peer;

import org.jspecify.annotations.NullMarked;
