package io.kestrel.codec;

import java.util.Locale;

/**
 * One end of a link: a single thread of a process.
 *
 * @param site 0, 1 or 2
 * @param process the id of the node or agent, unique for its role and site
 * @param thread a node's shard, or an agent's event loop
 */
public record Endpoint(Role role, int site, int process, int thread) implements Encodable {
  /** Every cluster has this many sites. */
  public static final int SITES = 3;

  /** What a process is. Its certificate says so. */
  public enum Role {
    NODE,
    AGENT
  }

  /**
   * Names the process, as in {@code node-0-1}: in its certificate, data folder and others' logs.
   */
  public String commonName() {
    return role.name().toLowerCase(Locale.ROOT) + "-" + site + "-" + process;
  }

  public static Endpoint decode(Decoder in) {
    return new Endpoint(in.getEnum(Role.values()), in.getByte(), in.getShort(), in.getShort());
  }

  @Override
  public void encode(Encoder out) {
    out.putEnum(role).putByte(site).putShort(process).putShort(thread);
  }
}
