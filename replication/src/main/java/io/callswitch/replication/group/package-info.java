/** The Raft protocol of one group: elections, log replication, snapshots and membership. */
@NullMarked
package io.callswitch.replication.group;

import org.jspecify.annotations.NullMarked;
