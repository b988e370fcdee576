/** An example application. */
@NullMarked
package bridge;

import org.jspecify.annotations.NullMarked;
