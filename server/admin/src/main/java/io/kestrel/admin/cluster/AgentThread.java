package io.kestrel.admin.cluster;

import io.kestrel.agent.Agent;
import java.util.concurrent.Executor;

/** A Diameter core of this process, and the thread that alone may call it. */
public record AgentThread(Agent agent, Executor executor) {}
