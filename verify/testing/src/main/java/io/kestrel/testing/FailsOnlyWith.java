package io.kestrel.testing;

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
import org.opentest4j.TestAbortedException;

/**
 * The one way in which the test of an open bug may fail. It goes below {@code @ExpectedToFail}, to
 * which it hands an AssertionError only if the failure, and each that it suppressed, is that one.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(FailsOnlyWith.Filter.class)
public @interface FailsOnlyWith {
  /** A regular expression to be found in the failure's message. */
  String value();

  final class Filter implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      run(call.getExecutable().getAnnotation(FailsOnlyWith.class).value(), invocation);
    }

    static void run(String reason, Invocation<@Nullable Void> invocation) throws Throwable {
      Pattern pattern = Pattern.compile(reason, Pattern.DOTALL);
      try {
        invocation.proceed();
      } catch (TestAbortedException skipped) {
        throw skipped;
      } catch (Exception | AssertionError failure) {
        requireMatch(pattern, failure);
        for (Throwable other : failure.getSuppressed()) {
          requireMatch(pattern, other);
        }
        throw new AssertionError(failure.getMessage(), failure);
      }
    }

    private static void requireMatch(Pattern pattern, Throwable failure) {
      if (!pattern.matcher(String.valueOf(failure.getMessage())).find()) {
        throw new IllegalStateException("not the known bug, " + failure.getMessage(), failure);
      }
    }
  }
}
