/** Status, alarms and metrics. */
@NullMarked
package io.kestrel.admin.watch;

import org.jspecify.annotations.NullMarked;
