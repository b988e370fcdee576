/** Commands, signals and call reads over HTTP and WebSocket. */
@NullMarked
package io.callswitch.server.commands;

import org.jspecify.annotations.NullMarked;
