package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.ulr;
import static io.kestrel.interop.rig.TestLab.REALM;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import io.kestrel.interop.rig.TestLab;
import io.kestrel.lab.LabShape;
import io.kestrel.operator.ResetCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A range goes back to the old HSS while an MME that is away is owed a cancel. */
@Needs(ERLANG)
class RollbackCommandTest extends LabTest {
  private StringWriter said = new StringWriter();
  private Phone phone;
  private String owed;

  @BeforeEach
  void parkACancel() throws Exception {
    phone = lab.provision();
    OtpPeer left = peer("left", "a");
    left.get(ulr(phone));
    left.close();
    peer("entered", "b").get(ulr(phone));
    owed = phone.imsi() + " " + left.host();
    closedLater(() -> lab.admin("a", "DELETE", "/v1/unlocated", ""));
  }

  @Test
  void aPlannedRollbackWaitsUntilTheMmeHasItsCancel() throws Exception {
    assertThat(reset("--drain", "--wait", "PT1S")).isOne();
    assertThat(said.toString()).contains("still owed", owed);
    OtpPeer back = peer("left", "c");
    assertThat(reset("--drain")).as(said::toString).isZero();
    assertThat(back.history()).contains("CLR");
  }

  @Test
  void aForcedOneListsTheCancelAndDropsIt() throws Exception {
    closedLater(() -> lab.configure("{routes: []}"));
    lab.configure(
        "routes: [{firstImsi: '%1$s', lastImsi: '%1$s', via: [old-hss.%2$s]}]"
            .formatted(phone.imsi(), REALM));
    for (String site : LabShape.SITES) {
      String scope = "/v1/reset?prefix=" + phone.imsi();
      TestLab.await("the route", () -> !lab.admin(site, "GET", scope, "").path("routed").isEmpty());
    }
    OtpPeer back = peer("left", "c");
    assertThat(reset("--drain")).isOne();
    assertThat(said.toString()).contains("routed away", owed);

    reset("--gap", "PT0.001S"); // The lab is shared, so it may name other tests' MMEs and exit 1.
    assertThat(said.toString())
        .contains("drops these cancels", owed)
        .doesNotContain(back.host() + " did not confirm");
    assertThat(reset("--drain")).as(said::toString).isZero();
    assertThat(back.history()).contains("RSR").doesNotContain("CLR");
  }

  private int reset(String... options) {
    said = new StringWriter();
    List<String> words = new ArrayList<>(List.of(options));
    words.addAll(List.of("--prefix", phone.imsi(), "--dir", lab.lab().folder().root().toString()));
    var out = new PrintWriter(said);
    return new CommandLine(new ResetCommand())
        .setOut(out)
        .setErr(out)
        .execute(words.toArray(String[]::new));
  }
}
