package io.kestrel.simulator.traps;

import io.kestrel.agent.Agent;
import io.kestrel.node.Shard;
import io.kestrel.simulator.cluster.Cluster;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;

/** What a simulated cluster's shards and agents hold on the heap, without the world around them. */
final class ProductObjects {
  private ProductObjects() {}

  static Set<Object> of(Cluster cluster) {
    List<Object> roots =
        reach(cluster.hosts(), object -> !isRoot(object)).stream()
            .filter(ProductObjects::isRoot)
            .toList();
    return reach(roots, object -> !object.getClass().getName().startsWith("io.kestrel.simulator"));
  }

  private static boolean isRoot(Object object) {
    return object instanceof Shard || object instanceof Agent;
  }

  private static Set<Object> reach(Collection<?> roots, Predicate<Object> enters) {
    Set<Object> found = Collections.newSetFromMap(new IdentityHashMap<>());
    Queue<Object> open = new ArrayDeque<>(roots);
    found.addAll(roots);
    while (!open.isEmpty()) {
      for (Object part : partsOf(open.remove())) {
        if (part != null && found.add(part) && enters.test(part)) {
          open.add(part);
        }
      }
    }
    return found;
  }

  /** The JDK's fields are closed, so its containers are asked. */
  private static Collection<?> partsOf(Object object) {
    List<Object> parts = new ArrayList<>();
    switch (object) {
      case Object[] array -> parts.addAll(Arrays.asList(array));
      case Object _ when !object.getClass().getModule().isNamed() -> addFields(object, parts);
      case Collection<?> collection -> parts.addAll(collection);
      case Map<?, ?> map -> {
        parts.addAll(map.keySet());
        parts.addAll(map.values());
      }
      case Optional<?> optional -> optional.ifPresent(parts::add);
      default -> {}
    }
    return parts;
  }

  private static void addFields(Object object, List<Object> parts) {
    for (Class<?> type = object.getClass();
        !type.getModule().isNamed();
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          try {
            parts.add(field.get(object));
          } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
          }
        }
      }
    }
  }
}
