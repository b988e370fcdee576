/** What only the peers and the stored data of earlier releases need. */
@NullMarked
package io.callswitch.shard.legacy;

import org.jspecify.annotations.NullMarked;
