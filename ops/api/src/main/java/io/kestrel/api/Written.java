package io.kestrel.api;

/** A change that two sites have on disk. */
public record Written(String imsi, int version, boolean created) {}
