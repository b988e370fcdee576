/** The keys and contents of the event files and of the commit log. */
@NullMarked
package io.callswitch.archive.format;

import org.jspecify.annotations.NullMarked;
