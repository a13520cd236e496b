package io.kestrel.simulator.traps;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * The one way in which a story of an open bug may fail. It goes below {@code @ExpectedToFail}, to
 * which it hands an AssertionError only if every telling that failed did so in this way.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(FailsOnlyWith.Filter.class)
@interface FailsOnlyWith {
  /** A regular expression to be found in the failure's message. */
  String value();

  final class Filter implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      String reason = call.getExecutable().getAnnotation(FailsOnlyWith.class).value();
      Pattern pattern = Pattern.compile(reason, Pattern.DOTALL);
      try {
        invocation.proceed();
      } catch (Story.Failed failed) {
        for (Throwable telling : failed.getSuppressed()) {
          if (!pattern.matcher(String.valueOf(telling.getMessage())).find()) {
            throw new IllegalStateException("not the known bug, " + telling.getMessage(), telling);
          }
        }
        throw new AssertionError(failed.getMessage(), failed);
      }
    }
  }
}
