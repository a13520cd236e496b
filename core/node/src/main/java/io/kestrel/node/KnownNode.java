package io.kestrel.node;

/**
 * A node that a cluster file has named, and that may have replicas.
 *
 * @param excused it is of our site, and when the file last named it, it was leaving, and had no
 *     link or no replica
 */
public record KnownNode(int site, int id, boolean excused) {}
