package io.kestrel.check;

import java.util.List;

/** The rule that gives each test subscriber of a mixed lab its tariff. Rates are in bit/s. */
public final class TestTariffs {
  public static final int PROFILES = 200;

  /** A network abroad, and the cap on the downlink that the roaming agreement has for it. */
  public record Partner(String plmn, int octets, long cap) {}

  public static final List<Partner> PARTNERS =
      List.of(
          new Partner("20801", 0x02f810, 20_500_000),
          new Partner("21407", 0x12f470, 50_500_000),
          new Partner("310410", 0x130014, 150_500_000));

  private static final int OWN_RATES = 50;

  private TestTariffs() {}

  /** The first profile has 17% of the subscribers, and the first 25 have half. */
  public static int profile(int subscriber) {
    long draw = scramble(subscriber) & 0xffff;
    return (int) (draw * draw * draw * PROFILES >>> 48);
  }

  /** No two profiles have the same. */
  public static long downlinkOfProfile(int profile) {
    return (10 + profile) * 1_000_000L;
  }

  /** Four profiles in five have the APN of the IMS. */
  public static boolean isForVolte(int profile) {
    return profile % 5 != 4;
  }

  /** One subscriber in 50 has a rate of its own. For the others it is 0. */
  public static long ownDownlink(int subscriber) {
    long draw = scramble(subscriber) >>> 16;
    return draw % 50 == 0 ? (300 + draw / 50 % OWN_RATES) * 1_000_000 : 0;
  }

  /** One in 100 has a company's APN too. */
  public static boolean hasCompanyApn(int subscriber) {
    return subscriber % 100 == 7;
  }

  /** Half of those have a static address in it. */
  public static boolean hasStaticAddress(int subscriber) {
    return subscriber % 200 == 7;
  }

  /** What a ULA must give it, in the network with this Visited-PLMN-Id. */
  public static long downlink(int subscriber, int plmn) {
    long own = ownDownlink(subscriber);
    long rate = own == 0 ? downlinkOfProfile(profile(subscriber)) : own;
    for (int i = 0; i < PARTNERS.size(); i++) {
      rate = PARTNERS.get(i).octets() == plmn ? Math.min(rate, PARTNERS.get(i).cap()) : rate;
    }
    return rate;
  }

  /** 32 bits. */
  private static long scramble(int subscriber) {
    return subscriber * 0x9e3779b97f4a7c15L >>> 32;
  }
}
