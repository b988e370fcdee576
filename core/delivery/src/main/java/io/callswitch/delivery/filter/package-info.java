/** Validation, matching and indexing of event filters. */
@NullMarked
package io.callswitch.delivery.filter;

import org.jspecify.annotations.NullMarked;
