package io.kestrel.agent.ballot;

/** What the threads of one agent process share for a migration. */
public record Common(Roster roster, Returns returns) {}
