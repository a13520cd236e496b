/** What every part of a shard shares: the time, the timers and the counters. */
@NullMarked
package io.kestrel.node.context;

import org.jspecify.annotations.NullMarked;
