/** Commands that create, run and operate a cluster. */
@NullMarked
package io.callswitch.cli.cluster;

import org.jspecify.annotations.NullMarked;
