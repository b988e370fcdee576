/** Keeps every event in a directory or an S3-compatible store. */
@NullMarked
package io.callswitch.archive;

import org.jspecify.annotations.NullMarked;
