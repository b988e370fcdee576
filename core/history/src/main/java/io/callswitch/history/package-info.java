/** A gateway's index of the retained calls, and its searches. Offsets are those of the event store, unless named public. */
@NullMarked
package io.callswitch.history;

import org.jspecify.annotations.NullMarked;
