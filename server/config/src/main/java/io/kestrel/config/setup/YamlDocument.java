package io.kestrel.config.setup;

import io.kestrel.config.ConfigException;
import io.kestrel.config.YamlFile;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.comments.CommentLine;
import org.yaml.snakeyaml.comments.CommentType;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.CollectionNode;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/** Edits a valid YAML file, and keeps the operator's comments and style. */
final class YamlDocument {
  private final Yaml yaml;
  private final Node root;

  YamlDocument(String text) {
    var style = new DumperOptions();
    style.setProcessComments(true);
    style.setSplitLines(false);
    style.setIndicatorIndent(2);
    style.setIndentWithIndicator(true);
    yaml = new Yaml(new LoaderOptions().setProcessComments(true), style);
    try {
      root = yaml.compose(new StringReader(text));
    } catch (ClassCastException _) {
      throw unwritable(); // That is how it fails on a comment just behind an opening bracket.
    }
  }

  /** The entries of the list at a path of names and indexes, to be changed in place. */
  List<Node> list(Object... path) {
    Node node = root;
    for (Object step : path) {
      node =
          step instanceof Integer index
              ? ((SequenceNode) node).getValue().get(index)
              : settings(node).get(indexOf(node, step)).getValueNode();
    }
    return ((SequenceNode) node).getValue();
  }

  void set(String name, Object value) {
    set(root, name, value);
  }

  /** Sets a value that is made of configuration records. */
  void setRecords(String name, Object value) {
    set(name, plain(value));
  }

  /** The maps, lists and scalars that stand for configuration records. */
  Object plain(Object records) {
    return yaml.load(YamlFile.format(records));
  }

  void set(Node mapping, String name, Object value) {
    int index = indexOf(mapping, name);
    var setting = new NodeTuple(nodeOf(name), nodeOf(value));
    if (index < 0) {
      settings(mapping).add(setting);
    } else {
      NodeTuple old = settings(mapping).get(index);
      setting.getValueNode().setInLineComments(old.getValueNode().getInLineComments());
      settings(mapping).set(index, new NodeTuple(old.getKeyNode(), setting.getValueNode()));
    }
  }

  boolean has(String name) {
    return indexOf(root, name) >= 0;
  }

  /** Returns whether the setting was added. */
  boolean copyIfAbsent(String from, String to) {
    if (has(to)) {
      return false;
    }
    set(to, Objects.requireNonNull(yaml.<Map<String, Object>>load(text()).get(from)));
    return true;
  }

  Node nodeOf(Object value) {
    return yaml.represent(value);
  }

  /** Throws rather than give a text that would not be read back as this document. */
  String text() {
    unfoldAroundComments(root);
    var text = new StringWriter();
    try {
      yaml.serialize(root, text);
      if (content(new Yaml().compose(new StringReader(text.toString()))).equals(content(root))) {
        return text.toString();
      }
      throw unwritable();
    } catch (YAMLException _) {
      throw unwritable();
    }
  }

  /**
   * SnakeYAML misplaces a comment before or inside brackets, so such a value gets a line for each
   * entry. Returns whether the node has any comment.
   */
  private static boolean unfoldAroundComments(Node node) {
    boolean commented = !orNone(node.getBlockComments()).isEmpty();
    for (Node child : children(node)) {
      commented |= unfoldAroundComments(child);
    }
    if (commented && node instanceof CollectionNode<?> collection) {
      collection.setFlowStyle(DumperOptions.FlowStyle.BLOCK);
      List<CommentLine> above = new ArrayList<>(orNone(node.getBlockComments()));
      for (CommentLine behind : orNone(node.getInLineComments())) {
        above.add(new CommentLine(null, null, behind.getValue(), CommentType.BLOCK));
      }
      node.setBlockComments(above);
      node.setInLineComments(List.of());
    }
    return commented || !orNone(node.getInLineComments()).isEmpty();
  }

  private static List<CommentLine> orNone(@Nullable List<CommentLine> comments) {
    return Objects.requireNonNullElse(comments, List.of());
  }

  /** SnakeYAML's own message would blame a line of a text that the operator has never seen. */
  private static ConfigException unwritable() {
    return new ConfigException(
        "a YAML file cannot be rewritten with its comments, and is unchanged; put each comment on a line of its own, above a setting");
  }

  private static Object content(Node node) {
    return node instanceof ScalarNode scalar
        ? scalar.getValue()
        : List.of(node.getNodeId(), children(node).stream().map(YamlDocument::content).toList());
  }

  private static List<Node> children(Node node) {
    return switch (node) {
      case SequenceNode list -> list.getValue();
      case MappingNode _ ->
          settings(node).stream()
              .flatMap(setting -> Stream.of(setting.getKeyNode(), setting.getValueNode()))
              .toList();
      default -> List.of();
    };
  }

  private static List<NodeTuple> settings(Node mapping) {
    return ((MappingNode) mapping).getValue();
  }

  private static int indexOf(Node mapping, Object name) {
    return settings(mapping).stream()
        .map(setting -> (Object) ((ScalarNode) setting.getKeyNode()).getValue())
        .toList()
        .indexOf(name);
  }
}
