package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;

/** A pause between two steps of a swap, which begins now and runs while other calls are made. */
final class SwapPause {
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean over;

  SwapPause(NodeClient client) {
    client.afterSwapPause(() -> {
      over = true;
      waiting.forEach(Runnable::run);
    });
  }

  void then(Runnable next) {
    if (over) {
      next.run();
    } else {
      waiting.add(next);
    }
  }
}
