/** The commands that make and change the files of a deployment. */
@NullMarked
package io.kestrel.operator.cluster;

import org.jspecify.annotations.NullMarked;
