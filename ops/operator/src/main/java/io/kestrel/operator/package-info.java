/** The operator's commands, which call the admin API. */
@NullMarked
package io.kestrel.operator;

import org.jspecify.annotations.NullMarked;
