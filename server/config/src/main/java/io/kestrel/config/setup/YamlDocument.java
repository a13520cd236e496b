package io.kestrel.config.setup;

import io.kestrel.config.YamlFile;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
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
    root = yaml.compose(new StringReader(text));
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

  /** Returns whether the setting was added. */
  boolean copyIfAbsent(String from, String to) {
    if (indexOf(root, to) >= 0) {
      return false;
    }
    set(to, Objects.requireNonNull(yaml.<Map<String, Object>>load(text()).get(from)));
    return true;
  }

  Node nodeOf(Object value) {
    return yaml.represent(value);
  }

  String text() {
    var text = new StringWriter();
    yaml.serialize(root, text);
    return text.toString();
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
