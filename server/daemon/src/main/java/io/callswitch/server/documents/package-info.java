/** The API's machine-readable descriptions. */
@NullMarked
package io.callswitch.server.documents;

import org.jspecify.annotations.NullMarked;
