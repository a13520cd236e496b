package io.kestrel.store;

import java.util.List;

/**
 * What {@link Store#open} found.
 *
 * @param vouched the disk holds everything that it ever reported as durable
 * @param lastBatch the next batch gets the number after this
 * @param damage one line for each thing that was lost or dropped
 */
public record Opened(boolean vouched, long lastBatch, List<String> damage) {}
