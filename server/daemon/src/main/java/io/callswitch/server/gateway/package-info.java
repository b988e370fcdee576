/** The HTTP, server-sent event and WebSocket routes of a gateway. */
@NullMarked
package io.callswitch.server.gateway;

import org.jspecify.annotations.NullMarked;
