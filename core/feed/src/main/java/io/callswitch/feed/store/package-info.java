/** The core thread's side of the event store: the cache, the worker's queue and the copy between replicas. */
@NullMarked
package io.callswitch.feed.store;

import org.jspecify.annotations.NullMarked;
