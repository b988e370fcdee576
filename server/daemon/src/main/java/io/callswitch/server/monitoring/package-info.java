/** Prometheus metrics and structured logs. */
@NullMarked
package io.callswitch.server.monitoring;

import org.jspecify.annotations.NullMarked;
