/** The HTTP API, metrics and console. */
@NullMarked
package io.kestrel.admin;

import org.jspecify.annotations.NullMarked;
