/** Consumes the subscription and commits its events. */
@NullMarked
package io.callswitch.archive.writer;

import org.jspecify.annotations.NullMarked;
