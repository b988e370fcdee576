/** Disaster recovery of one node's replicas: new generations, and copied data directories. */
@NullMarked
package io.callswitch.replication.recovery;

import org.jspecify.annotations.NullMarked;
