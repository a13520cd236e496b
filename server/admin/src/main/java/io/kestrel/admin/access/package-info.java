/** Who may use the API, and the record of what they did. */
@NullMarked
package io.kestrel.admin.access;

import org.jspecify.annotations.NullMarked;
