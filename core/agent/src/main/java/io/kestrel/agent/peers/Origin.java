package io.kestrel.agent.peers;

import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.protocol.Host;

/**
 * A host that sends requests on one connection: the peer itself, or one behind it.
 *
 * @param rule its own entry of the allow list, or else its relay's, with no more than the relay's
 *     rights
 */
public record Origin(Host host, long hostKey, PeerRule rule, Sender sender, IdSampler sampler) {}
