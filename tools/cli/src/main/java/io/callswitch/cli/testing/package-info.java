/** Commands that load a cluster and check its promises. */
@NullMarked
package io.callswitch.cli.testing;

import org.jspecify.annotations.NullMarked;
