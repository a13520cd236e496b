package io.kestrel.simulator.model;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Profile;
import io.kestrel.simulator.model.Waiting.Arrival;
import io.kestrel.simulator.model.Waiting.News;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A request, as one change to an {@link Account}. */
public sealed interface Step {
  /** In place of an SMS centre: the request leaves no address. */
  int NO_CENTRE = -1;

  String DONE = "2001";
  String UNKNOWN = "e5001";
  String NO_PROFILE = "no such profile";

  /** The answer is a result code, and then whatever else in it depends on the account. */
  record Effect(Account account, String answer) {}

  default Effect apply(Account account) {
    return account.line() == null ? new Effect(account, UNKNOWN) : applyToKnown(account);
  }

  Effect applyToKnown(Account account);

  /** Itself, and what it is if an upgrade is finalized while it is on its way. */
  default List<Step> readings() {
    return List.of(this);
  }

  /** Whether it has neither an id nor a version, so that an agent's repeat is applied anew. */
  default boolean mayHappenTwice() {
    return this instanceof Purge
        || this instanceof Ready
        || this instanceof RemoveSms
        || this instanceof Report
        || this instanceof Cancel
        || this instanceof PutProfile
        || this instanceof DeleteProfile;
  }

  /** The operator's PUT. New keys detach the old SIM, and the new one has room for texts. */
  record Put(Line line) implements Step {
    @Override
    public Effect apply(Account account) {
      return applyToKnown(account);
    }

    @Override
    public Effect applyToKnown(Account old) {
      if (old.itemsBut(line.profile()).size() == old.catalogue().size()
          || !Entitlement.hasAll(old.catalogue(), line.own())) {
        return new Effect(old, NO_PROFILE);
      }
      boolean sameSim = old.line() == null || old.line().spareSim() == line.spareSim();
      Attachment attachment = sameSim ? old.attachment() : Attachment.NONE;
      Waiting waiting = old.waiting();
      waiting = waiting.withFlags(waiting.notReachable(), waiting.memoryFull() && sameSim);
      return done(new Account(old.catalogue(), line, attachment, waiting));
    }
  }

  /**
   * A PUT that its agent has had for over half a second, while a later write was sent and
   * acknowledged. It may succeed only if it changes nothing.
   */
  record LatePut(Line line, long arrivedNanos) implements Step {
    @Override
    public Effect applyToKnown(Account old) {
      return line.equals(old.line()) ? new Put(line).apply(old) : new Effect(old, "yields");
    }
  }

  /** The operator's DELETE. */
  record Delete() implements Step {
    @Override
    public Effect applyToKnown(Account old) {
      return done(new Account(old.catalogue(), null, Attachment.NONE, old.waiting().deleted()));
    }
  }

  /** A change to the catalogue. No two of its items share a name here. */
  record PutProfile(Item item) implements Step {
    @Override
    public Effect apply(Account account) {
      return applyToKnown(account);
    }

    @Override
    public Effect applyToKnown(Account old) {
      if (item instanceof Profile profile
          && !Entitlement.hasAll(old.catalogue(), profile.attributes())) {
        return new Effect(old, NO_PROFILE);
      }
      List<Item> items =
          Stream.concat(old.itemsBut(item.name()).stream(), Stream.of(item))
              .sorted(Comparator.comparing(Item::ref))
              .toList();
      return done(new Account(items, old.line(), old.attachment(), old.waiting()));
    }
  }

  /** The deletion of a shared profile. It is also refused while some other subscriber has it. */
  record DeleteProfile(String name) implements Step {
    @Override
    public Effect apply(Account account) {
      return applyToKnown(account);
    }

    @Override
    public Effect applyToKnown(Account old) {
      return old.line() != null && old.line().profile().equals(name)
          ? new Effect(old, "in use")
          : done(new Account(old.itemsBut(name), old.line(), old.attachment(), old.waiting()));
    }
  }

  /** The operator detaches the phone. */
  record Cancel() implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      return done(account.with(Attachment.NONE));
    }
  }

  /**
   * After a loss of changes a phone may be at any MME, until its next ULR. A write that restricts
   * it then detaches it everywhere, but only once its line is stored.
   */
  record CutOffUnlocated(Line line) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Profile profile = account.entitlement().atHome();
      boolean restricted =
          account.provisioned().barred()
              || profile.apns().isEmpty()
              || !profile.roaming()
              || profile.attributes().has(Attribute.ROAMING);
      return done(
          restricted && line.equals(account.line()) ? account.with(Attachment.NONE) : account);
    }
  }

  /** The operator drops the alerts that are owed, and the centres that wait. The flags stay. */
  record ForgetAlerts() implements Step {
    @Override
    public Effect apply(Account account) {
      return applyToKnown(account);
    }

    @Override
    public Effect applyToKnown(Account account) {
      return done(account.with(account.waiting().forgotten()));
    }
  }

  /**
   * In its own time, the HSS cancels a subscriber that has no APN left, or may no longer roam (TS
   * 29.272 5.2.1.2). It also ends a registration for SMS that the profile has lost (TS 23.272
   * C.8.2.1).
   */
  record Withdraw() implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      if (account.isDueWithdrawal()) {
        return done(account.with(Attachment.NONE));
      }
      return done(
          account.isDueSmsRemoval() ? account.with(account.attachment().withoutSms()) : account);
    }
  }

  /** News that is older than any retransmission casts no more doubt on a report. */
  record Age(News left) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      return done(account.with(account.waiting().believingAtMost(left)));
    }
  }

  /** A report holds texts back for a time. */
  record EndHold() implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Attachment at = account.attachment();
      Waiting waiting = account.waiting();
      return done(
          waiting.held() ? account.with(waiting.withoutHold(at.sms() && !at.purged())) : account);
    }
  }

  /** The HSS may know that the phone's new MME had not had it lately. */
  record TrustMove() implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Waiting waiting = account.waiting();
      return done(
          waiting.arrival() == Arrival.MAY_BE_A_RETURN
              ? account.with(waiting.with(Arrival.NO_RETURN))
              : account);
    }
  }

  /** An MME turns down a change of the subscription, which then need not reach it. */
  record Reject(int mme) implements Step {
    @Override
    public Effect apply(Account account) {
      return applyToKnown(account);
    }

    @Override
    public Effect applyToKnown(Account account) {
      Attachment at = account.attachment();
      return done(
          at.mme() == mme
              ? account.with(
                  new Attachment(mme, at.sms(), at.purged(), at.abroad(), true, at.unplaced()))
              : account);
    }
  }

  /**
   * In its own time, the HSS has the phone of such an MME attach again, and one in an unknown
   * network that an agreement covers.
   */
  record Detach() implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Attachment at = account.attachment();
      boolean unplaced =
          at.unplaced() && account.entitlement().atHome().attributes().has(Attribute.ROAMING);
      return done(at.rejected() || unplaced ? account.with(Attachment.NONE) : account);
    }
  }

  /** ULR (TS 29.272 5.2.1.1.3). A bar refuses nothing: these MMEs announce that they enforce it. */
  record Register(int mme, Visit visit) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Profile profile = account.entitlement().at(mme, visit.abroad());
      int radio = visit.narrowband() ? Visit.NARROWBAND_BARRED : Visit.WIDEBAND_BARRED;
      if (profile.apns().isEmpty()) {
        return new Effect(account, "e5420");
      }
      if ((profile.accessRestrictions() & radio) != 0) {
        return new Effect(account, "e5421");
      }
      if (visit.abroad() && !profile.roaming()) {
        return new Effect(account, "e5004");
      }
      Attachment old = account.attachment();
      boolean kept = visit.texts() == Visit.Texts.UNSAID && old.isServedBy(mme) && old.sms();
      boolean sms = profile.sms() && (kept || visit.texts() == Visit.Texts.REQUIRED);
      Waiting waiting = account.waiting();
      Arrival how = old.mme() == mme ? Arrival.SAME_MME : Arrival.MAY_BE_A_RETURN;
      waiting = sms ? waiting.heard(News.RETURNED, how).reachable(false) : waiting;
      return done(
          account
              .with(new Attachment(mme, sms, false, visit.abroad(), false, visit.unplaced()))
              .with(waiting));
    }
  }

  /** PUR (TS 29.272 5.2.1.3.3). */
  record Purge(int mme) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Attachment old = account.attachment();
      return old.mme() == mme
          ? done(
              account.with(
                  new Attachment(
                      mme, old.sms(), true, old.abroad(), old.rejected(), old.unplaced())))
          : new Effect(account, DONE + " unfrozen");
    }
  }

  /** NOR with ready-for-SM (TS 29.272 5.2.5.1.3). */
  record Ready(int mme, boolean memoryAvailable) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Waiting waiting =
          account
              .waiting()
              .heard(memoryAvailable ? News.HAS_MEMORY : News.RETURNED, Arrival.SAME_MME);
      return notified(account, mme, account.with(waiting.reachable(memoryAvailable)));
    }
  }

  /** NOR that removes the MME's registration for SMS. */
  record RemoveSms(int mme) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      return notified(account, mme, account.with(account.attachment().withoutSms()));
    }
  }

  /**
   * SRR (TS 29.338 5.2.1.3). It does not set MNRF here: whatever else ends such an absence also
   * clears that flag.
   *
   * @param msisdn none for a query by IMSI
   */
  record Query(long msisdn, int centre, boolean priority) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Attachment at = account.attachment();
      Waiting waiting = account.waiting();
      if (msisdn != Digits.NONE && msisdn != account.provisioned().msisdn()) {
        return new Effect(account, UNKNOWN);
      }
      if (!account.profile().sms()) {
        return new Effect(account, "e5556");
      }
      if (account.provisioned().barred()) {
        return new Effect(account, "e5557");
      }
      boolean registered = at.sms() && !at.purged();
      if (registered && (priority || !waiting.held())) {
        return new Effect(account, routed(at.mme(), waiting.notReachable(), waiting.memoryFull()));
      }
      waiting = centre == NO_CENTRE ? waiting : waiting.with(centre);
      boolean stored = centre != NO_CENTRE && waiting.has(centre);
      return new Effect(
          account.with(waiting), absent(stored, waiting.memoryFull(), at.purged(), registered));
    }
  }

  /**
   * RDR (TS 29.338 5.2.3.3). A delivery alerts every waiting centre, its own too. A failure that
   * may be older than an MME's last news sets no flag, and its centre is asked to try once more. So
   * is one that names a former MME, and its centre is told of the present one.
   *
   * @param mme the one that it names, or {@link #NO_MME}
   * @param level the cluster's when it was sent
   */
  record Report(
      long msisdn, int centre, DeliveryCause cause, boolean singleAttempt, int mme, Level level)
      implements Step {
    public static final int NO_MME = -1;

    public Report(long msisdn, int centre, DeliveryCause cause, boolean singleAttempt, int mme) {
      this(msisdn, centre, cause, singleAttempt, mme, Level.LATEST);
    }

    public Report(long msisdn, int centre, DeliveryCause cause, boolean singleAttempt) {
      this(msisdn, centre, cause, singleAttempt, NO_MME);
    }

    @Override
    public List<Step> readings() {
      var latest = new Report(msisdn, centre, cause, singleAttempt, mme);
      var ofATry = new ReportOfATry(latest);
      return level.atLeast(Level.V8) ? List.of(this, ofATry) : List.of(this, latest, ofATry);
    }

    /**
     * The same while it must be taken for the failure of a try, if its centre was asked for one.
     */
    List<Step> readingsAsATry() {
      return level.atLeast(Level.V9) ? List.of(new ReportOfATry(this)) : readings();
    }

    @Override
    public Effect applyToKnown(Account account) {
      if (msisdn != account.provisioned().msisdn()) {
        return new Effect(account, UNKNOWN);
      }
      boolean atLevel8 = level.atLeast(Level.V8);
      if (cause == DeliveryCause.DELIVERED) {
        Waiting reached = account.waiting().reachable(true);
        return done(
            account.with(
                atLevel8 && reached.news() == News.NONE
                    ? reached.heard(News.RETURNED, Arrival.NO_RETURN)
                    : reached));
      }
      Attachment at = account.attachment();
      Waiting waiting = account.waiting().with(centre);
      boolean ofFormerMme = mme != NO_MME && at.mme() != NO_MME && at.mme() != mme;
      if (ofFormerMme && at.sms() && !at.purged() && !waiting.notReachable()) {
        boolean retries = !singleAttempt && waiting.has(centre);
        return new Effect(
            retries ? account.with(waiting.retrying(centre)) : account,
            routed(at.mme(), false, false));
      }
      if (singleAttempt) {
        return done(account);
      }
      if (!waiting.has(centre)) {
        return new Effect(account, "e5558");
      }
      if (ofFormerMme || (atLevel8 && at.mme() == NO_MME && cause == DeliveryCause.MEMORY_FULL)) {
        return done(account.with(waiting));
      }
      // A phone that reports a full memory has been reached.
      boolean full = cause == DeliveryCause.MEMORY_FULL;
      if (at.sms()
          && (mme == NO_MME || waiting.arrival() != Arrival.NO_RETURN)
          && !at.purged()
          && waiting.news().compareTo(full ? News.HAS_MEMORY : News.RETURNED) >= 0) {
        return done(account.with(waiting.retrying(centre)));
      }
      waiting = waiting.believingAtMost(full ? News.RETURNED : News.NONE);
      return done(account.with(waiting.withFlags(!full, full || waiting.memoryFull())));
    }
  }

  /** A report from a centre that was asked to try again may be of that try, and begin no hold. */
  record ReportOfATry(Report report) implements Step {
    @Override
    public Effect applyToKnown(Account account) {
      Effect effect = report.applyToKnown(account);
      Waiting before = account.waiting();
      Waiting after = effect.account().waiting();
      return before.notReachable() && !before.held() && before.has(report.centre())
          ? new Effect(effect.account().with(after.withoutHold(false)), effect.answer())
          : effect;
    }
  }

  static String routed(int mme, boolean notReachable, boolean memoryFull) {
    return DONE + " at " + mme + (notReachable ? " absent" : "") + (memoryFull ? " full" : "");
  }

  static String absent(boolean stored, boolean memoryFull, boolean purged, boolean registered) {
    return "e5550"
        + (stored ? " stored" : "")
        + (memoryFull ? " full" : "")
        + (purged ? " purged" : "")
        + (registered ? " registered" : "");
  }

  private static Effect done(Account account) {
    return new Effect(account, DONE);
  }

  private static Effect notified(Account account, int mme, Account next) {
    return account.attachment().mme() == mme ? done(next) : new Effect(account, "e5423");
  }
}
