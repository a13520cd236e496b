package io.kestrel.interop.rig;

import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;

/** Gives a test the lab, and closes the peers that it made. */
public abstract class LabTest {
  protected static TestLab lab;

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();

  @BeforeAll
  static void startLab() throws Exception {
    lab = TestLab.get();
    // Another class's Reset would leave every new SIM unlocated.
    lab.admin("b", "DELETE", "/v1/unlocated", "");
  }

  @AfterEach
  void closePeers() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
  }

  /** An OTP peer in the home realm, connected to a site. */
  protected OtpPeer peer(String name, String site) throws Exception {
    return closedLater(new OtpPeer(name, TestLab.REALM)).connect(lab.port(site));
  }

  /** An MME that may also name other networks than ours. */
  protected OtpPeer peerOfAnyNetwork(String name, String site) throws Exception {
    OtpPeer mme = peer(name, site);
    closedLater(() -> lab.allow(""));
    lab.allow("- {host: %s, roles: [mme], plmns: ['*']}".formatted(mme.host()));
    // No test makes this a home network, so only the new entry admits it.
    Request abroad = Request.air(lab.provision(), 1).with("Visited-PLMN-Id", Request.hex("02f810"));
    TestLab.await("the new entry", () -> mme.askOnce(abroad).result().equals("2001"));
    return mme;
  }

  protected RawPeer rawPeer(String name, String site) throws Exception {
    return closedLater(RawPeer.open(name, lab.port(site)));
  }

  protected <T extends AutoCloseable> T closedLater(T resource) {
    opened.push(resource);
    return resource;
  }
}
