package io.kestrel.api;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.Uncancelled;
import java.util.List;

/**
 * The subscribers that one SMS centre waited for in a lost cluster.
 *
 * @param alert false puts the centre on their lists; true then has it try again, since a phone may
 *     have come back after the backup's end
 */
public record WaitingTexts(MmeList.Mme centre, String address, boolean alert, List<String> imsis) {
  public static final String PATH = "/v1/unlocated/centres";

  public static WaitingTexts of(ServiceCentre centre, boolean alert, List<Long> imsis) {
    OwedCancels named = OwedCancels.of(centre.host(), imsis);
    return new WaitingTexts(named.mme(), Digits.unpack(centre.address()), alert, named.imsis());
  }

  public List<Request> toRequests() {
    if (address == null || !address.matches("[0-9]{0,15}")) {
      throw ApiException.invalid("address must be digits");
    }
    Uncancelled named = new OwedCancels(centre, imsis).checked();
    var waiting = new ServiceCentre(named.mme(), Digits.pack(address));
    return named.imsis().stream()
        .<Request>map(imsi ->
            new PeerReport.ReportDelivery(
                imsi,
                Digits.NONE,
                waiting,
                alert ? PeerReport.DeliveryCause.DELIVERED : PeerReport.DeliveryCause.ABSENT,
                false,
                Absence.UNEXPLAINED))
        .toList();
  }
}
