/** Workload files and their validation. */
@NullMarked
package io.callswitch.bench.workload;

import org.jspecify.annotations.NullMarked;
