<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level %logger{0}: %msg%n%ex{5}</pattern>
    </encoder>
  </appender>
  <!-- Nodes of several tests share a name in one process. -->
  <logger name="org.apache.ratis.util.JmxRegister" level="OFF"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
