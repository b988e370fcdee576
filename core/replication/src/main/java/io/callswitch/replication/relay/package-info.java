/** Routes a busy log to its learners through other members, to spare the link of the leader. */
@NullMarked
package io.callswitch.replication.relay;

import org.jspecify.annotations.NullMarked;
