package io.kestrel.agent.peers;

import io.kestrel.agent.app.Applications;
import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The request that a thread has read last. All its connections share this, so it stays cached. */
final class RequestInHand {
  final RequestFields fields = new RequestFields();
  private final Map<Application, Handler> handlers = new EnumMap<>(Application.class);
  private @Nullable Handler handler;

  RequestInHand(Applications applications) {
    for (DiameterApp app : applications.all()) {
      handlers.put(app.application(), app.newHandler(fields));
    }
  }

  void read(Message request, Envelope envelope) {
    handler = handlers.get(request.command().application());
    fields.read(request, envelope, handler());
  }

  Handler handler() {
    return Objects.requireNonNull(handler, "a request of an application has been read");
  }
}
