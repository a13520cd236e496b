package io.kestrel.interop.rig;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Skips a test class, and says so, unless these programs are installed. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(Needs.Condition.class)
public @interface Needs {
  Program[] value();

  /** Prints its reason, since Maven shows only a count. */
  final class Condition implements ExecutionCondition {
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
      for (Program program : context.getRequiredTestClass().getAnnotation(Needs.class).value()) {
        if (!program.isInstalled()) {
          String reason =
              "Skipped %s, which needs %s: apt install %s"
                  .formatted(context.getDisplayName(), program.command, program.packages);
          System.out.println(reason);
          return ConditionEvaluationResult.disabled(reason);
        }
      }
      return ConditionEvaluationResult.enabled("installed");
    }
  }
}
