/** Connections, retries and failover. Internal to the SDK. */
@NullMarked
package io.callswitch.client.transport;

import org.jspecify.annotations.NullMarked;
