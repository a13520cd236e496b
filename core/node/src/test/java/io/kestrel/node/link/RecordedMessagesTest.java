package io.kestrel.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Every kind of message, as release 0.7.0 wrote it. Never record them again with a later one. */
class RecordedMessagesTest {
  @ParameterizedTest(name = "{0} {1}")
  @CsvFileSource(resources = "messages-0.7.0.txt", delimiter = ' ')
  void itIsReadAndWrittenAlike(String direction, String kinds, String hex) {
    var in = new Decoder(HexFormat.of().parseHex(hex));
    Encodable message =
        switch (direction) {
          case "ToNode" -> ToNode.decode(in);
          case "ToAgent" -> ToAgent.decode(in);
          default -> ToShard.decode(in.getByte(), in);
        };
    assertThat(HexFormat.of().formatHex(Encoder.bytesOf(message))).as(kinds).isEqualTo(hex);
  }
}
