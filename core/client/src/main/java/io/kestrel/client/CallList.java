package io.kestrel.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The unanswered calls, oldest first, which is the order of their deadlines. */
final class CallList {
  private @Nullable Call oldest;
  private @Nullable Call newest;
  private int size;

  void add(Call call) {
    call.older = newest;
    if (newest == null) {
      oldest = call;
    } else {
      newest.newer = call;
    }
    newest = call;
    size++;
  }

  void remove(Call call) {
    if (call.older == null) {
      oldest = call.newer;
    } else {
      call.older.newer = call.newer;
    }
    if (call.newer == null) {
      newest = call.older;
    } else {
      call.newer.older = call.older;
    }
    call.older = null;
    call.newer = null;
    size--;
  }

  @Nullable Call oldest() {
    return oldest;
  }

  int size() {
    return size;
  }

  List<Call> matching(Predicate<Call> test) {
    List<Call> matches = new ArrayList<>();
    for (Call call = oldest; call != null; call = call.newer) {
      if (test.test(call)) {
        matches.add(call);
      }
    }
    return matches;
  }
}
