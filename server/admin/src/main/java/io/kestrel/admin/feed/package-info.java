/** The change feed. */
@NullMarked
package io.kestrel.admin.feed;

import org.jspecify.annotations.NullMarked;
