/** Checked workloads against a running cluster. */
@NullMarked
package io.callswitch.bench;

import org.jspecify.annotations.NullMarked;
