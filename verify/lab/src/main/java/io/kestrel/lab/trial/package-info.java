/** Runs that bring up a lab, play traffic through faults, and judge the result. */
@NullMarked
package io.kestrel.lab.trial;

import org.jspecify.annotations.NullMarked;
