/** The event store's files. Everything here blocks, and runs on one worker. */
@NullMarked
package io.callswitch.feed.segment;

import org.jspecify.annotations.NullMarked;
