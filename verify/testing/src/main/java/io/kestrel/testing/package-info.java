/** What the tests of several modules share. No release holds it. */
@NullMarked
package io.kestrel.testing;

import org.jspecify.annotations.NullMarked;
