package io.kestrel.udm.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Writes JSON as a stream. A value without a name is an element of an array. */
public final class JsonOut {
  private interface Step {
    void write() throws IOException;
  }

  private final JsonGenerator generator;

  private JsonOut(JsonGenerator generator) {
    this.generator = generator;
  }

  public static byte[] ofObject(Consumer<JsonOut> members) {
    return of(out -> out.object(members));
  }

  public static byte[] of(Consumer<JsonOut> value) {
    var bytes = new ByteArrayOutputStream(256);
    try (JsonGenerator generator = JsonIn.FACTORY.createGenerator(bytes)) {
      value.accept(new JsonOut(generator));
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
    return bytes.toByteArray();
  }

  /** The next value's. */
  public JsonOut name(String name) {
    return take(() -> generator.writeFieldName(name));
  }

  public JsonOut object(Consumer<JsonOut> members) {
    members.accept(take(generator::writeStartObject));
    return take(generator::writeEndObject);
  }

  public JsonOut object(String name, Consumer<JsonOut> members) {
    return name(name).object(members);
  }

  /** An array with an object for each element. */
  public <T> JsonOut objects(List<T> elements, Consumer<T> members) {
    take(generator::writeStartArray);
    elements.forEach(each -> object(_ -> members.accept(each)));
    return take(generator::writeEndArray);
  }

  /** The schemas allow no empty array, so each such is left out. */
  public <T> JsonOut objects(String name, List<T> elements, Consumer<T> members) {
    return elements.isEmpty() ? this : name(name).objects(elements, members);
  }

  public JsonOut put(String name, List<String> texts) {
    return texts.isEmpty()
        ? this
        : name(name)
            .take(() -> generator.writeArray(texts.toArray(String[]::new), 0, texts.size()));
  }

  public JsonOut text(String text) {
    return take(() -> generator.writeString(text));
  }

  /** An empty text is left out. */
  public JsonOut put(String name, String text) {
    return text.isEmpty() ? this : take(() -> generator.writeStringField(name, text));
  }

  public JsonOut put(String name, long number) {
    return take(() -> generator.writeNumberField(name, number));
  }

  public JsonOut put(String name, boolean flag) {
    return take(() -> generator.writeBooleanField(name, flag));
  }

  private JsonOut take(Step step) {
    try {
      step.write();
      return this;
    } catch (IOException e) {
      throw new IllegalStateException(e);
    }
  }
}
