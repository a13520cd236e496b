package io.kestrel.api;

import java.util.List;

/**
 * What one agent would take a Reset to mean.
 *
 * @param agent its own process's name
 * @param agents every process that holds an agent, by its cluster file
 * @param routed its routes to another HSS that overlap the Reset's prefixes
 */
public record ResetScope(String agent, List<String> agents, List<String> routed) {}
