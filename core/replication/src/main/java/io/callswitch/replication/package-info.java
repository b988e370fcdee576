/** Raft for many groups on one node. */
@NullMarked
package io.callswitch.replication;

import org.jspecify.annotations.NullMarked;
