/** The HTTP and WebSocket server: connections, limits, routing and problem documents. */
@NullMarked
package io.callswitch.server.http;

import org.jspecify.annotations.NullMarked;
