/** Who asks for what, and when. */
@NullMarked
package io.kestrel.load.workload;

import org.jspecify.annotations.NullMarked;
