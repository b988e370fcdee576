/** The flat encoding of the messages in a batch. */
@NullMarked
package io.callswitch.replication.message;

import org.jspecify.annotations.NullMarked;
