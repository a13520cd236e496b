package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Release;

/** The release of a node or agent, which is named by its first thread. */
public record Running(Endpoint process, Release release) implements Encodable {
  public Running {
    process = new Endpoint(process.role(), process.site(), process.process(), 0);
  }

  static Running decode(Decoder in) {
    return new Running(Endpoint.decode(in), Release.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(process).put(release);
  }
}
