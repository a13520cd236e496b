/** The tables that all applications share: subscribers, numbers and epochs. */
@NullMarked
package io.kestrel.state.table;

import org.jspecify.annotations.NullMarked;
