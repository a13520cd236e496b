package io.kestrel.udm.http;

/** The stream of one request. Once it has closed, it ignores whatever it is told. */
public interface Responder {
  boolean isOpen();

  void answer(HttpResponse response);

  /** Resets the stream, which says nothing of the request's fate. */
  void cancel();
}
