/** Files of recorded events. */
@NullMarked
package io.kestrel.load.history;

import org.jspecify.annotations.NullMarked;
