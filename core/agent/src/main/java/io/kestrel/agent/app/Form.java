package io.kestrel.agent.app;

import io.kestrel.client.FlatCalls;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * What all requests with one {@link Gist} ask of the nodes, with gaps for their {@link
 * Particulars}. It also reads the usual answers where they lie.
 */
public abstract class Form {

  /** That of a request which may name a number alone. */
  public interface ByNumber {
    /** For the subscriber who turns out to have the number. */
    Request requestFor(long imsi, long msisdn);
  }

  /**
   * Reads what the application needs beside the IMSI and the number, and changes nothing else.
   * Returns false, or throws as the general code would, if the request does not fit.
   */
  public abstract boolean fits(Gist gist, Message request, Particulars particulars);

  /** Brings what its call needs into the processor's cache. The result means nothing. */
  public abstract long fetch();

  /** Adds what is decided only as the request starts. */
  public void start(Particulars particulars, long wallMillis) {}

  public abstract void putRequest(Encoder out, Particulars particulars);

  /**
   * Reads an answer, which lasts until another form reads one. The result is null unless it is
   * usual, and it is never a protocol error.
   */
  public abstract @Nullable Result read(Decoder answer, FlatCalls calls);

  /** As {@link Asked#putBody}, for the answer that was just read from these bytes. */
  public abstract void putBody(MessageWriter out, Decoder answer);
}
