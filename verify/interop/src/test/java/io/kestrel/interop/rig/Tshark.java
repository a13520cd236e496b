package io.kestrel.interop.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/** What tshark makes of some messages. */
public final class Tshark {
  private static final String COMMAND =
      "tshark -n -T fields -E separator=| -E aggregator=; -e frame.number -e diameter.cmd.code"
          + " -e diameter.flags.request -e diameter.Result-Code -e diameter.Experimental-Result-Code"
          + " -e diameter.avp.code -e _ws.expert.message -e _ws.malformed -r";

  /**
   * One message.
   *
   * @param avps the codes, with each group's members behind it
   * @param complaints all its expert notes, which include unknown AVPs and malformed data
   */
  public record Dissection(
      int frame,
      String command,
      boolean request,
      String result,
      List<String> avps,
      String complaints) {}

  private Tshark() {}

  /** Leaves a capture file of this name, to be opened in Wireshark. */
  public static List<Dissection> dissect(String name, List<byte[]> messages) throws Exception {
    Path dump = Files.createDirectories(TestLab.FOLDER).resolve(name + ".txt");
    Path capture = TestLab.FOLDER.resolve(name + ".pcapng");
    Files.write(
        dump,
        messages.stream()
            .map(bytes -> "0000 " + HexFormat.ofDelimiter(" ").formatHex(bytes))
            .toList());
    Program.run("text2pcap -q -T 3868,40000", dump, capture);
    List<Dissection> dissections =
        Program.run(COMMAND, capture)
            .lines()
            .map(line -> line.split("\\|", -1))
            .filter(fields -> fields.length > 1)
            .map(Tshark::parse)
            .toList();
    assertThat(dissections).hasSameSizeAs(messages);
    return dissections;
  }

  private static Dissection parse(String[] fields) {
    return new Dissection(
        Integer.parseInt(fields[0]),
        fields[1],
        List.of("1", "True").contains(fields[2]),
        fields[4].isEmpty() ? fields[3] : "E" + fields[4],
        List.of(fields[5].split(";", -1)),
        fields[1].isEmpty() ? "not Diameter" : fields[6] + fields[7]);
  }
}
