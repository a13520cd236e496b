/** What the admin API reads and writes, and a client of it. */
@NullMarked
package io.kestrel.api;

import org.jspecify.annotations.NullMarked;
