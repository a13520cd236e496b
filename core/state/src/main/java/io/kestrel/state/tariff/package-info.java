/** The catalogue in a partition, and what it gives a subscriber at one MME. */
@NullMarked
package io.kestrel.state.tariff;

import org.jspecify.annotations.NullMarked;
