package io.kestrel.api;

import org.jspecify.annotations.Nullable;

/** The body of a SIM swap. */
public record Swap(@Nullable String to) {}
