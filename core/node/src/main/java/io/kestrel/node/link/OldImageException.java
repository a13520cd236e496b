package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;

/**
 * The {@link Lineage} shows that this machine was put back in time. The process must end, and no
 * witness of it may vouch for its next start.
 */
public final class OldImageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OldImageException(Endpoint informer) {
    super(
        "node %d at site number %d has heard this node at a later moment than it has reached, so its"
                .formatted(informer.process(), informer.site() + 1)
            + " memory was restored from an image; at its next start it recovers from the other sites");
  }
}
