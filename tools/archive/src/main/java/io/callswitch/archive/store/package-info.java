/** Objects with conditional writes, in a directory or in S3. */
@NullMarked
package io.callswitch.archive.store;

import org.jspecify.annotations.NullMarked;
