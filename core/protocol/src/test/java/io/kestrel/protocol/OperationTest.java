package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OperationTest {
  /** Zeros are a sound value of every field, and the wrappers need a request inside. */
  private static Request blank(Operation operation) {
    var out = operation.begin(new Encoder());
    switch (operation) {
      case HELD_UP_ULR -> Operation.ULR.begin(out.putLong(0));
      case RETRANSMITTED_REPORT -> Operation.PUR.begin(out);
      case REASSIGN -> Operation.LIR.begin(out);
      default -> {}
    }
    byte[] head = out.toBytes();
    for (int length = head.length; ; length++) {
      try {
        return Request.decode(new Decoder(Arrays.copyOf(head, length)));
      } catch (MalformedException e) {
        assertThat(length).as("the length of %s", operation).isLessThan(200);
      }
    }
  }

  private static byte tagOf(Operation operation) {
    return operation.begin(new Encoder()).toBytes()[0];
  }

  @ParameterizedTest
  @EnumSource
  void aTagIsReadAsARequestThatWritesIt(Operation operation) {
    assertThat(tagOf(blank(operation).operation())).isEqualTo(tagOf(operation));
  }

  @Test
  void noRequestHasLostItsTagToAnother() {
    assertThat(Stream.of(Operation.values()).<Class<?>>map(each -> blank(each).getClass()))
        .containsAll(kindsOf(Request.class).toList());
  }

  private static Stream<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(OperationTest::kindsOf)
        : Stream.of(type);
  }

  @ParameterizedTest
  @EnumSource
  void onlyAnAirIssuesVectorsFromALane(Operation operation) {
    assertThat(operation.issuesVectors())
        .isEqualTo(blank(operation) instanceof Request.Authenticate);
  }

  @ParameterizedTest
  @EnumSource
  void whatAlwaysEntersTheLogIsAWrite(Operation operation) {
    if (blank(operation) instanceof Request.Change && operation != Operation.SRR) {
      assertThat(operation.access).isEqualTo(Operation.Access.WRITE);
    }
  }
}
