/** Compares callswitch with message brokers under equal load. */
@NullMarked
package io.callswitch.peers;

import org.jspecify.annotations.NullMarked;
