package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.ServiceRules;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Profiles and their APNs. Each partition has a copy, so a change is complete when all have it. */
public final class ProfileRoutes {
  private static final int MAX_ROUNDS = 8;
  private static final String LOST_RACE =
      "the profile was changed through another agent at the same time: send it again";

  private final Cluster cluster;

  public ProfileRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The copies in a subscriber's partition. */
  static Map<String, Profile> byName(Cluster cluster, long imsi) {
    var request = new Provision.GetProfiles(cluster.topology().partitionOf(imsi));
    return cluster.ask(request, Answer.Profiles.class).profiles().stream()
        .collect(Collectors.toMap(Profile::name, profile -> profile));
  }

  public void list(Context http) {
    List<Profile> copies = cluster.profileCopies();
    List<String> names = copies.stream().map(Profile::name).distinct().sorted().toList();
    http.json(
        new ProfileSpec.Catalogue(
            names.stream().map(name -> ProfileSpec.of(find(copies, name).orElseThrow())).toList(),
            copies.stream()
                .distinct()
                .filter(copy -> !isEverywhere(copies, copy))
                .map(Profile::name)
                .distinct()
                .sorted()
                .toList()));
  }

  public void get(Context http) {
    show(http, existing(http));
  }

  public void put(Context http) {
    ProfileSpec spec = Bodies.parse(http, ProfileSpec.class);
    change(lease -> store(lease, http, spec, current(http).orElse(null)));
  }

  public void delete(Context http) {
    change(lease -> delete(lease, http));
  }

  public void putApn(Context http) {
    ApnSpec apn = Bodies.parse(http, ApnSpec.class);
    if (apn.name() != null && !apn.name().equals(http.pathParam("apn"))) {
      throw ApiException.invalid("name differs from the one in the path");
    }
    change(lease -> replaceApn(lease, http, List.of(apn.named(http.pathParam("apn")))));
  }

  public void deleteApn(Context http) {
    // The write goes ahead without the APN too, since it may complete an interrupted one.
    change(lease -> replaceApn(lease, http, List.of()));
  }

  /** This agent's requests queue here, so that one at most polls for the lease. */
  private synchronized void change(Consumer<ProfileLease> change) {
    try (var lease = ProfileLease.take(cluster)) {
      change.accept(lease);
    }
  }

  private void delete(ProfileLease lease, Context http) {
    Profile profile = existing(http);
    if (profile.name().equals(Profile.DEFAULT.name())) {
      throw new ApiException(
          ApiException.CONFLICT, "the default profile can be changed but not deleted");
    }
    List<Answer> answers =
        lease.write(
            partitions().mapToObj(at -> new Provision.DeleteProfile(at, profile.name())).toList());
    boolean inUse = answers.stream().anyMatch(Refusal.CONFLICT::matches);
    if (!inUse) {
      Refusals.expectEverywhere(answers);
    }
    // If it is in use, the partitions where nobody has it have let it go, and get it back here.
    if (converge(lease, profile.name()).isPresent()) {
      throw new ApiException(
          ApiException.CONFLICT, inUse ? "subscribers still have this profile" : LOST_RACE);
    }
    http.json(Map.of("deleted", profile.name()));
  }

  /** Puts one APN or none in the place of the one that the path names, or else at the end. */
  private void replaceApn(ProfileLease lease, Context http, List<ApnSpec> replacement) {
    Profile profile = existing(http);
    Predicate<ApnSpec> named = apn -> http.pathParam("apn").equalsIgnoreCase(apn.name());
    List<ApnSpec> apns = new ArrayList<>(profile.apns().stream().map(ApnSpec::of).toList());
    int place = (int) apns.stream().takeWhile(named.negate()).count();
    apns.removeIf(named);
    apns.addAll(place, replacement);
    store(lease, http, ProfileSpec.of(profile).withApns(apns), profile);
  }

  private void store(
      ProfileLease lease, Context http, ProfileSpec spec, @Nullable Profile earlier) {
    Profile profile = spec.toProfile(name(http), earlier == null ? List.of() : earlier.apns());
    if (!BulkRoute.isVerbatim(http)) {
      ServiceRules.check(profile, earlier);
    }
    AuditLog.note(http, ProfileSpec.of(profile));
    write(lease, profile, partitions());
    if (!converge(lease, profile.name()).equals(Optional.of(profile))) {
      throw new ApiException(ApiException.CONFLICT, LOST_RACE);
    }
    show(http, profile);
  }

  /**
   * Spreads the first partition's copy until all agree, and returns it. A write whose fate was
   * unknown may land after its lease has ended.
   */
  private Optional<Profile> converge(ProfileLease lease, String name) {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      List<Optional<Profile>> copies =
          cluster.askEveryPartition(Provision.GetProfiles::new).stream()
              .map(answer -> find(profilesAfterChange(answer), name))
              .toList();
      Optional<Profile> first = copies.stream().flatMap(Optional::stream).findFirst();
      if (copies.stream().allMatch(first::equals)) {
        return first;
      }
      write(
          lease,
          first.orElseThrow(),
          IntStream.range(0, copies.size()).filter(at -> !copies.get(at).equals(first)));
    }
    throw new ApiException(
        ApiException.UNAVAILABLE, "other agents keep changing this profile: send it again");
  }

  /** The change has been written by now, so a failed read must not be called busy. */
  private static List<Profile> profilesAfterChange(Answer answer) {
    if (answer instanceof Answer.Profiles found) {
      return found.profiles();
    }
    throw Refusals.explain(Refusal.FATE_UNKNOWN.answer());
  }

  private IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }

  private static void write(ProfileLease lease, Profile profile, IntStream partitions) {
    List<Answer> answers =
        lease.write(partitions.mapToObj(at -> new Provision.PutProfile(at, profile)).toList());
    if (answers.stream().anyMatch(Refusal.CONFLICT::matches)) {
      throw new ApiException(
          ApiException.CONFLICT, "the profiles would take too much room: delete unused ones");
    }
    Refusals.expectEverywhere(answers);
  }

  private Profile existing(Context http) {
    return current(http)
        .orElseThrow(() -> new ApiException(ApiException.NOT_FOUND, "no such profile"));
  }

  /** Reads the profile that the path names, and holds it against If-Match. */
  private Optional<Profile> current(Context http) {
    Optional<Profile> profile = find(cluster.profileCopies(), name(http));
    String wanted = http.header("If-Match");
    if (wanted != null
        && profile.filter(found -> wanted.equals("*") || wanted.equals(etag(found))).isEmpty()) {
      throw new ApiException(
          ApiException.PRECONDITION_FAILED, "the profile has changed since it was read");
    }
    return profile;
  }

  private boolean isEverywhere(List<Profile> copies, Profile profile) {
    return Collections.frequency(copies, profile) == cluster.topology().partitions();
  }

  private static Optional<Profile> find(List<Profile> copies, String name) {
    return copies.stream().filter(copy -> copy.name().equals(name)).findFirst();
  }

  private static void show(Context http, Profile profile) {
    http.header("ETag", etag(profile)).json(ProfileSpec.of(profile));
  }

  private static String etag(Profile profile) {
    return "\"" + Fields.fingerprint(profile) + "\"";
  }

  private static String name(Context http) {
    return Fields.name("profile", http.pathParam("name"));
  }
}
