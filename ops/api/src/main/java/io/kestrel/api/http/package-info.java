/** Blocking calls on Apache HttpClient, whose own blocking client cannot read while it sends. */
@NullMarked
package io.kestrel.api.http;

import org.jspecify.annotations.NullMarked;
