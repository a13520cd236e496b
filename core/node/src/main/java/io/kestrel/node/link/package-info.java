/** A shard's links to agents and to other shards. */
@NullMarked
package io.kestrel.node.link;

import org.jspecify.annotations.NullMarked;
