/** A registration service on Apache Ratis, to hold against the ownership log. */
@NullMarked
package io.kestrel.experiments.ratis;

import org.jspecify.annotations.NullMarked;
