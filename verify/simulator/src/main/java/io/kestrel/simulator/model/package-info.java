/** What an HSS on one thread would answer, written from the standards and not from the nodes. */
@NullMarked
package io.kestrel.simulator.model;

import org.jspecify.annotations.NullMarked;
