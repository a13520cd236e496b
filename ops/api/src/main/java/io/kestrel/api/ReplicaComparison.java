package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a comparison of one partition's replicas has found.
 *
 * @param sites those that took part
 * @param differs also for a difference that an absent site had when it last took part
 * @param oddSite one that differs from two which agree
 */
public record ReplicaComparison(
    int partition, List<String> sites, boolean differs, @Nullable String oddSite, String finding) {}
