package io.kestrel.state.notice;

import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import java.util.ArrayList;
import java.util.List;

/** Notes the carrier of each copy, and the cause of each wait. */
public final class NoticeEvents implements OwedNotices.Listener {
  final List<Long> copies = new ArrayList<>();
  final List<CopyOutcome> waits = new ArrayList<>();

  @Override
  public void onCopy(int row, long carrier, boolean anyRoute) {
    copies.add(carrier);
  }

  @Override
  public void onCancel(long copyId, long imsi, Host mme, long carrier, boolean anyRoute) {
    copies.add(carrier);
  }

  @Override
  public void onWaiting(int row, CopyOutcome last, boolean awaited) {
    waits.add(last);
  }

  @Override
  public void onAnswered(int row, long carrier, CopyOutcome outcome) {}

  @Override
  public void onAwaited(long carrier) {}

  @Override
  public void onReplaced() {}
}
