/** Reads and writes the Protocol Buffers wire format in place, for the paths that run once per event. */
@NullMarked
package io.callswitch.protocol.wire;

import org.jspecify.annotations.NullMarked;
