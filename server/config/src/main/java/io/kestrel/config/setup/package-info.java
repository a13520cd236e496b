/** Makes and maintains the folder of each host: configuration, certificates, keys and tokens. */
@NullMarked
package io.kestrel.config.setup;

import org.jspecify.annotations.NullMarked;
