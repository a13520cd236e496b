package io.kestrel.protocol;

import java.util.List;

/** A subscription's network slices, each as "1" or "1-00000a" (TS 29.571 5.4.4.2). */
public final class Slices {
  /** Mobile broadband, for a profile that names none. */
  private static final List<String> USUAL = List.of("1");

  private Slices() {}

  /** Each is a default slice too. */
  public static List<String> of(Profile profile) {
    List<String> named = profile.attributes().list(Attribute.SLICES);
    return named.isEmpty() ? USUAL : named;
  }

  /** Those of the profile's in which the APN is a DNN: all, unless it names some. */
  public static List<String> of(Profile profile, Apn apn) {
    List<String> named = apn.attributes().list(Attribute.SLICES);
    return named.isEmpty() ? of(profile) : of(profile).stream().filter(named::contains).toList();
  }
}
