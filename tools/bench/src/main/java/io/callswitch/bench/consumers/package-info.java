/** The consumers of a run, which measure latency and feed the checker. */
@NullMarked
package io.callswitch.bench.consumers;

import org.jspecify.annotations.NullMarked;
