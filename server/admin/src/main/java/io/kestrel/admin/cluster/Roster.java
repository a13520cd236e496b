package io.kestrel.admin.cluster;

import java.util.List;

/** The names of this process, and of every process that holds an agent. */
public record Roster(String self, List<String> agents) {}
