package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Profiles and their APNs. Each partition has a copy, so a change is complete when all have it. */
public final class ProfileRoutes {
  private static final String LOST_RACE =
      "the profile was changed through another agent at the same time: send it again";

  private final Cluster cluster;

  public ProfileRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The copy in a subscriber's partition or, after a change that broke off, in any other. */
  static @Nullable Profile find(Cluster cluster, long imsi, String name) {
    var request = new Provision.GetProfiles(cluster.topology().partitionOf(imsi));
    return cluster.ask(request, Answer.Profiles.class).profiles().stream()
        .filter(profile -> profile.name().equals(name))
        .findFirst()
        .or(() -> ProfileCopies.read(cluster, name).first())
        .orElse(null);
  }

  public void list(Context http) {
    http.json(catalogue(cluster));
  }

  static ProfileSpec.Catalogue catalogue(Cluster cluster) {
    return catalogue(cluster.profileCopies(), cluster.topology().partitions());
  }

  static ProfileSpec.Catalogue catalogue(List<Profile> copies, int partitions) {
    Map<String, Profile> first = new TreeMap<>();
    Map<String, Integer> alike = new HashMap<>();
    for (Profile copy : copies) {
      if (copy.equals(first.computeIfAbsent(copy.name(), _ -> copy))) {
        alike.merge(copy.name(), 1, Integer::sum);
      }
    }
    return new ProfileSpec.Catalogue(
        first.values().stream().map(ProfileSpec::of).toList(),
        first.keySet().stream().filter(name -> alike.getOrDefault(name, 0) < partitions).toList());
  }

  public void get(Context http) {
    show(http, existing(ProfileCopies.read(cluster, name(http))));
  }

  public void put(Context http) {
    ProfileSpec spec = Bodies.parse(http, ProfileSpec.class);
    show(http, change(http, (lease, copies) -> store(lease, copies, http, spec)));
  }

  public void delete(Context http) {
    http.json(Map.of("deleted", change(http, this::delete).name()));
  }

  private Profile delete(ProfileLease lease, ProfileCopies copies) {
    Profile profile = existing(copies);
    if (profile.name().equals(Profile.DEFAULT.name())) {
      throw new ApiException(
          ApiException.CONFLICT, "the default profile can be changed but not deleted");
    }
    boolean deleted = !copies.isInUse() && copies.delete(lease);
    if (afterChange(lease, profile).isPresent()) {
      throw new ApiException(
          ApiException.CONFLICT, deleted ? LOST_RACE : "subscribers still have this profile");
    }
    return profile;
  }

  public void putApn(Context http) {
    ApnSpec apn = Bodies.parse(http, ApnSpec.class);
    if (apn.name() != null && !apn.name().equals(http.pathParam("apn"))) {
      throw ApiException.invalid("name differs from the one in the path");
    }
    replaceApn(http, List.of(apn.named(http.pathParam("apn"))));
  }

  public void deleteApn(Context http) {
    replaceApn(http, List.of());
  }

  /** Reads the profile that the path names, and changes it if the request's condition holds. */
  private Profile change(Context http, BiFunction<ProfileLease, ProfileCopies, Profile> change) {
    String name = name(http);
    Condition condition = Condition.of(http);
    return ProfileLease.hold(
        cluster,
        lease -> {
          ProfileCopies copies = ProfileCopies.read(lease, name);
          if (!condition.holdsFor(copies.first().map(Fields::fingerprint).orElse(null))) {
            // This may repeat a change that broke off, and its caller takes 412 for "done".
            if (!copies.agree()) {
              ProfileCopies.converge(lease, name);
            }
            throw new ApiException(
                ApiException.PRECONDITION_FAILED,
                condition.absent()
                    ? "the profile already exists"
                    : "the profile has changed since it was read");
          }
          // Any later change waits for the lease. One that has begun is finished.
          new Caller(http).require();
          return change.apply(lease, copies);
        });
  }

  /** Puts one APN or none in the place of the one that the path names, or else at the end. */
  private void replaceApn(Context http, List<ApnSpec> replacement) {
    if (Condition.of(http).absent()) {
      throw ApiException.invalid(
          "an APN takes no If-None-Match: give its profile's ETag in If-Match");
    }
    Predicate<ApnSpec> named = apn -> http.pathParam("apn").equalsIgnoreCase(apn.name());
    Profile changed =
        change(
            http,
            (lease, copies) -> {
              Profile profile = existing(copies);
              List<ApnSpec> apns =
                  new ArrayList<>(profile.apns().stream().map(ApnSpec::of).toList());
              int place = (int) apns.stream().takeWhile(named.negate()).count();
              boolean found = apns.removeIf(named);
              apns.addAll(place, replacement);
              // The write goes ahead without the APN too, since it may complete an interrupted one.
              Profile stored = store(lease, copies, http, ProfileSpec.of(profile).withApns(apns));
              if (!found && replacement.isEmpty()) {
                throw new ApiException(ApiException.NOT_FOUND, "the profile has no such APN");
              }
              return stored;
            });
    show(http, changed);
  }

  private Profile store(ProfileLease lease, ProfileCopies copies, Context http, ProfileSpec spec) {
    Profile earlier = copies.first().orElse(null);
    Profile profile = spec.toProfile(name(http), earlier == null ? List.of() : earlier.apns());
    if (!BulkRoute.isVerbatim(http)) {
      ServiceRules.check(profile, earlier);
    }
    AuditLog.announce(http, ProfileSpec.of(profile));
    copies.replace(lease, profile);
    if (!afterChange(lease, profile).equals(Optional.of(profile))) {
      throw new ApiException(ApiException.CONFLICT, LOST_RACE);
    }
    return profile;
  }

  /** What all partitions have. The change has been written, so a failure is not called busy. */
  private static Optional<Profile> afterChange(ProfileLease lease, Profile profile) {
    try {
      return ProfileCopies.converge(lease, profile.name());
    } catch (ApiException e) {
      throw e.status() == ApiException.UNAVAILABLE
          ? Refusals.explain(Refusal.FATE_UNKNOWN.answer())
          : e;
    }
  }

  private static Profile existing(ProfileCopies copies) {
    return copies
        .first()
        .orElseThrow(() -> new ApiException(ApiException.NOT_FOUND, "no such profile"));
  }

  private static void show(Context http, Profile profile) {
    http.header("ETag", "\"" + Fields.fingerprint(profile) + "\"").json(ProfileSpec.of(profile));
  }

  private static String name(Context http) {
    return Fields.name("profile", http.pathParam("name"));
  }
}
