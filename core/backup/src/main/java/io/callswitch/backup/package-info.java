/** Backups of a running cluster, and the first state of a cluster that is restored from one. */
@NullMarked
package io.callswitch.backup;

import org.jspecify.annotations.NullMarked;
