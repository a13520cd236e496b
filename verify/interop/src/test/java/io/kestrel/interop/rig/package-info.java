/** The lab, and the outside programs that are run against it. */
@NullMarked
package io.kestrel.interop.rig;

import org.jspecify.annotations.NullMarked;
