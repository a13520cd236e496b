/** The network between the lab's sites: a proxy that delays and cuts, outside the servers' code. */
@NullMarked
package io.kestrel.lab.wan;

import org.jspecify.annotations.NullMarked;
