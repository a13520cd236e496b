<configuration>
  <appender name="stderr" class="io.kestrel.process.QueuedLog"/>
  <logger name="io.javalin" level="WARN"/>
  <logger name="org.eclipse.jetty" level="WARN"/>
  <logger name="io.netty" level="WARN"/>
  <!-- The commands report its failures, and at DEBUG it would print tokens and keys. -->
  <logger name="org.apache.hc" level="OFF"/>
  <root level="${HSS_LOG_LEVEL:-INFO}">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
