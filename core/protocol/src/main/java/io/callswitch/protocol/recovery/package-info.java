/** Keeps terms, offsets and ids unique across disaster recoveries, restores and clusters. */
@NullMarked
package io.callswitch.protocol.recovery;

import org.jspecify.annotations.NullMarked;
