/** Times the paths that the workloads do not cover. */
@NullMarked
package io.callswitch.bench.paths;

import org.jspecify.annotations.NullMarked;
