/** The Raft protocol. Start at {@link io.callswitch.replication.raft.Role}. */
@NullMarked
package io.callswitch.replication.raft;

import org.jspecify.annotations.NullMarked;
