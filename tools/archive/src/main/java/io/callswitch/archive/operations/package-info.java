/** Searches, verifies and deletes archived events. */
@NullMarked
package io.callswitch.archive.operations;

import org.jspecify.annotations.NullMarked;
