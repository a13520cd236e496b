/** What the machinery asks of each application's part of the state. */
@NullMarked
package io.kestrel.state.part;

import org.jspecify.annotations.NullMarked;
