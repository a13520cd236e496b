package io.kestrel.simulator.model;

import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that the HSS knows of one subscriber.
 *
 * @param catalogue the items that it may be given
 * @param line null while it is not provisioned
 */
public record Account(
    List<Item> catalogue, @Nullable Line line, Attachment attachment, Waiting waiting) {

  public static Account unprovisioned(List<Item> catalogue) {
    return new Account(catalogue, null, Attachment.NONE, Waiting.NONE);
  }

  /** Whether an MME serves it where, or although, its profile allows no service. */
  public boolean isDueWithdrawal() {
    return line != null
        && attachment.mme() >= 0
        && !attachment.purged()
        && (profile().apns().isEmpty() || (attachment.abroad() && !profile().roaming()));
  }

  /** Whether an MME is registered for texts that its profile no longer has. */
  public boolean isDueSmsRemoval() {
    return line != null && attachment.sms() && !profile().sms();
  }

  Line provisioned() {
    return Objects.requireNonNull(line);
  }

  Profile profile() {
    return entitlement().at(attachment.mme(), attachment.abroad());
  }

  Entitlement entitlement() {
    return new Entitlement(catalogue, provisioned());
  }

  List<Item> itemsBut(String name) {
    return catalogue.stream().filter(each -> !each.name().equals(name)).toList();
  }

  Account with(Attachment next) {
    return new Account(catalogue, line, next, waiting);
  }

  Account with(Waiting next) {
    return new Account(catalogue, line, attachment, next);
  }

  @Override
  public String toString() {
    return line == null ? "unknown" : List.of(line, profile(), attachment, waiting).toString();
  }
}
