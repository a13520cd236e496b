/** Import, export, backup and restore. */
@NullMarked
package io.kestrel.operator.transfer;

import org.jspecify.annotations.NullMarked;
