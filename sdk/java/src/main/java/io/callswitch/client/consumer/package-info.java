/** Event consumers that resume, fail over and acknowledge. */
@NullMarked
package io.callswitch.client.consumer;

import org.jspecify.annotations.NullMarked;
