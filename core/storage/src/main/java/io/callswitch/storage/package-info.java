/** The write-ahead log, snapshots and identity of one data directory. */
@NullMarked
package io.callswitch.storage;

import org.jspecify.annotations.NullMarked;
