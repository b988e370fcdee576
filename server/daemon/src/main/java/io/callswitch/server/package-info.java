/** The node process: configuration and the HTTP and WebSocket API. */
@NullMarked
package io.callswitch.server;

import org.jspecify.annotations.NullMarked;
