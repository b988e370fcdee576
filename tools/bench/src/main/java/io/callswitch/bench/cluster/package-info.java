/** The cluster under test: its clients, metrics and faults. */
@NullMarked
package io.callswitch.bench.cluster;

import org.jspecify.annotations.NullMarked;
