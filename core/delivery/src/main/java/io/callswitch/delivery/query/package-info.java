/** Snapshots, journals and other bounded queries. */
@NullMarked
package io.callswitch.delivery.query;

import org.jspecify.annotations.NullMarked;
