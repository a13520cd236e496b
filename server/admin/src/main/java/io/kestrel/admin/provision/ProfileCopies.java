package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.ProfileCalls;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each partition's copy of one profile, as just read. The profile exists while any partition has
 * it, and is what the first of those has.
 */
final class ProfileCopies {
  private static final int MAX_ROUNDS = 8;

  private final String name;
  private final List<Answer.Profiles> answers;
  private final List<Optional<Profile>> copies;

  private ProfileCopies(String name, List<Answer.Profiles> answers) {
    this.name = name;
    this.answers = answers;
    copies =
        answers.stream()
            .map(
                all -> all.profiles().stream().filter(copy -> copy.name().equals(name)).findFirst())
            .toList();
  }

  static ProfileCopies read(Cluster cluster, String name) {
    return new ProfileCopies(
        name,
        ProfileCalls.read(cluster::askAll, IntStream.range(0, cluster.topology().partitions())));
  }

  static ProfileCopies read(ProfileLease lease, String name) {
    return new ProfileCopies(name, lease.read());
  }

  /**
   * For a subscriber's write that found no open copy in its partition: whether the profile exists
   * after all. If so, every partition now has it, open.
   */
  static boolean mend(Cluster cluster, String name) {
    ProfileCopies found = read(cluster, name);
    return (found.agree()
            ? found.first()
            : ProfileLease.hold(cluster, lease -> converge(lease, name)))
        .isPresent();
  }

  /** Spreads the first copy until all agree and none is closed, and returns it. */
  static Optional<Profile> converge(ProfileLease lease, String name) {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      ProfileCopies found = read(lease, name);
      Optional<Profile> first = found.first();
      if (found.agree()) {
        return first;
      }
      write(lease, first.orElseThrow(), found.lacking(first.orElseThrow()));
    }
    throw new ApiException(
        ApiException.UNAVAILABLE, "other agents keep changing this profile: send it again");
  }

  Optional<Profile> first() {
    return copies.stream().flatMap(Optional::stream).findFirst();
  }

  boolean agree() {
    return copies.stream().distinct().count() == 1 && partitions().noneMatch(this::isClosed);
  }

  private boolean isClosed(int partition) {
    return answers.get(partition).closed().contains(name);
  }

  void replace(ProfileLease lease, Profile profile) {
    if (!answers.stream().distinct().allMatch(all -> hasRoom(all.profiles(), profile))) {
      throw noRoom();
    }
    write(lease, profile, partitions());
  }

  private IntStream lacking(Profile profile) {
    return partitions().filter(at -> !copies.get(at).equals(Optional.of(profile)) || isClosed(at));
  }

  private boolean hasRoom(List<Profile> held, Profile wanted) {
    return Stream.concat(
                held.stream().filter(other -> !other.name().equals(name)), Stream.of(wanted))
            .mapToInt(each -> Encoder.bytesOf(each).length)
            .sum()
        <= Profile.MAX_TOTAL_BYTES;
  }

  boolean isInUse() {
    return answers.stream().anyMatch(all -> all.inUse().contains(name));
  }

  /**
   * Returns false if a subscriber has just taken it. Then no partition has lost its copy, since all
   * close theirs before any deletes it.
   */
  boolean delete(ProfileLease lease) {
    List<Answer> closings = delete(lease, true);
    if (closings.stream().anyMatch(Refusal.CONFLICT::matches)) {
      return false;
    }
    if (!closings.stream().allMatch(Answer.DONE::equals)) {
      throw Refusals.explain(Refusal.BUSY.answer());
    }
    Refusals.expectEverywhere(delete(lease, false));
    return true;
  }

  private List<Answer> delete(ProfileLease lease, boolean onlyCloses) {
    return lease.write(
        partitions().mapToObj(at -> new Provision.DeleteProfile(at, name, onlyCloses)));
  }

  private IntStream partitions() {
    return IntStream.range(0, copies.size());
  }

  private static void write(ProfileLease lease, Profile profile, IntStream partitions) {
    List<Answer> answers =
        lease.write(partitions.mapToObj(at -> new Provision.PutProfile(at, profile)));
    if (answers.stream().anyMatch(Refusal.CONFLICT::matches)) {
      throw noRoom();
    }
    Refusals.expectEverywhere(answers);
  }

  private static ApiException noRoom() {
    return new ApiException(
        ApiException.CONFLICT, "the profiles would take too much room: delete unused ones");
  }
}
