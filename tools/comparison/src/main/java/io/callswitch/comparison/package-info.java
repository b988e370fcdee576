/** Compares callswitch with message brokers under equal load. */
@NullMarked
package io.callswitch.comparison;

import org.jspecify.annotations.NullMarked;
