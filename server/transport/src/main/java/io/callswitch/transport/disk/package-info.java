/** A node's data directory on the file system. */
@NullMarked
package io.callswitch.transport.disk;

import org.jspecify.annotations.NullMarked;
