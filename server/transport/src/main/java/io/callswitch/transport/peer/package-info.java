/** Authenticated TCP connections between nodes and trunks. */
@NullMarked
package io.callswitch.transport.peer;

import org.jspecify.annotations.NullMarked;
