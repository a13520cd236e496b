package io.kestrel.interop;

import static io.kestrel.interop.rig.Program.ERLANG;
import static io.kestrel.interop.rig.Request.air;
import static io.kestrel.interop.rig.Request.hex;
import static io.kestrel.interop.rig.Request.srr;
import static io.kestrel.interop.rig.Request.tbcd;
import static io.kestrel.interop.rig.Request.ulr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.interop.rig.LabTest;
import io.kestrel.interop.rig.Needs;
import io.kestrel.interop.rig.OtpPeer;
import io.kestrel.interop.rig.Phone;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** SIMs in stock, swaps, and the searches that find them. */
@Needs(ERLANG)
class SimSwapTest extends LabTest {
  private static final String STOCK = "msisdn: '', status: stock";

  @Test
  void aSwapMovesTheServiceAndTheWaitingTexts() throws Exception {
    Phone old =
        lab.provision("staticAddresses: {internet: 10.9.9.9}, downlinkBitsPerSecond: 77000");
    Phone next = lab.provision(STOCK + ", iccid: 8900101000000000017F");
    OtpPeer mme = peer("swap-mme", "a");
    OtpPeer centre = peer("swap-centre", "c");
    assertThat(mme.ask(air(next, 1)).result()).isEqualTo("E5420");
    assertThat(centre.ask(srr(old)).result()).isEqualTo("E5550");

    swap(old, next);
    swap(old, next);
    centre.await("ALR");
    assertThat(mme.ask(air(old, 1)).result()).isEqualTo("E5420");
    mme.get(air(next, 1));
    assertThat(hex(mme.get(ulr(next)).hex("Subscription-Data/MSISDN")))
        .isEqualTo(tbcd(old.msisdn()));
    assertThat(centre.get(srr(old)).text("User-Name")).isEqualTo(next.imsi());
    JsonNode moved = get("/v1/iccids/8900101000000000017");
    assertThat(moved.path("imsi").asText()).isEqualTo(next.imsi());
    assertThat(moved.at("/staticAddresses/internet").asText()).isEqualTo("10.9.9.9");
    assertThat(moved.path("downlinkBitsPerSecond").asInt()).isEqualTo(77_000);
    assertThat(get(old.path()).path("swappedTo").asText()).isEqualTo(next.imsi());
    assertThat(get(old.path()).path("staticAddresses")).isEmpty();
  }

  @Test
  void theOldSimIsCancelledAndAWrongSwapChangesNothing() throws Exception {
    Phone old = lab.provision();
    Phone next = lab.provision(STOCK);
    OtpPeer mme = peer("swap-old-mme", "b");
    mme.get(ulr(old));
    assertThatThrownBy(() -> swap(old, lab.provision()))
        .hasMessageContaining("a number of its own");
    assertThatThrownBy(() -> swap(old, Phone.stranger()))
        .hasMessageContaining("no such subscriber");
    assertThatThrownBy(() -> swap(next, old)).hasMessageContaining("in stock");
    assertThat(get(old.path()).path("version").asInt()).isOne();

    swap(old, next);
    assertThat(mme.await("CLR").text("User-Name")).isEqualTo(old.imsi());
    assertThat(mme.ask(ulr(old)).result()).isEqualTo("E5420");
    assertThatThrownBy(() -> swap(old, lab.provision(STOCK)))
        .hasMessageContaining("has been swapped");
  }

  @Test
  void aSwappedSimTakesNeitherABarNorATariff() throws Exception {
    Phone old = lab.provision();
    Phone next = lab.provision(STOCK);
    swap(old, next);
    assertThatThrownBy(() -> lab.admin("b", "PATCH", old.path(), "{downlinkBitsPerSecond: 9000}"))
        .hasMessageContaining("has been swapped to " + next.imsi());
    assertThatThrownBy(() -> lab.admin("b", "PATCH", old.path(), "{barred: true}"))
        .hasMessageContaining("has been swapped to " + next.imsi());
    assertThat(get(next.path()).has("swappedTo")).isFalse();
  }

  @Test
  void listsAreFilteredAndCounted() throws Exception {
    Phone first = lab.provision("msisdn: '3377001', barred: true, iccid: '8933000000000000001'");
    Phone second = lab.provision("msisdn: '3377002', iccid: '8933000000000000001'");
    OtpPeer mme = peer("list-mme", "a");
    mme.get(ulr(second));
    assertThat(listed("numberPrefix=%2B3377&barred=true")).containsExactly(first.imsi());
    assertThat(listed("mme=" + mme.host())).containsExactly(second.imsi());
    assertThat(listed("prefix=" + first.imsi() + "&profile=default")).containsExactly(first.imsi());
    assertThat(listed("numberPrefix=3377&status=stock")).isEmpty();
    assertThat(listed("iccid=8933000000000000001")).containsOnly(first.imsi(), second.imsi());
    assertThatThrownBy(() -> get("/v1/iccids/8933000000000000001"))
        .hasMessageContaining("2 subscribers");
    assertThat(get("/v1/subscribers:count?numberPrefix=3377").path("count").asInt()).isEqualTo(2);

    String cursor = get("/v1/subscribers?numberPrefix=3377&limit=1").path("next").asText();
    assertThat(listed("numberPrefix=3377&cursor=" + cursor))
        .hasSize(1)
        .isNotEqualTo(listed("numberPrefix=3377&limit=1"));
    assertThatThrownBy(() -> listed("profile=")).hasMessageContaining("profile is empty");
  }

  private static List<String> listed(String query) throws IOException {
    return get("/v1/subscribers?" + query).findValuesAsText("imsi");
  }

  private static JsonNode get(String path) throws IOException {
    return lab.admin("b", "GET", path, "");
  }

  private static void swap(Phone from, Phone to) throws IOException {
    lab.admin("b", "POST", from.path() + ":swap", "{to: '" + to.imsi() + "'}");
  }
}
