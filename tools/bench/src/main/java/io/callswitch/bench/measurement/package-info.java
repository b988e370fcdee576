/** The clock, action tags and histograms that latency is measured with. */
@NullMarked
package io.callswitch.bench.measurement;

import org.jspecify.annotations.NullMarked;
