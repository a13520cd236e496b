<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.kestrel</groupId>
    <artifactId>kestrel</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>kestrel-transport</artifactId>
  <description>Netty event loops, mutual TLS links and Diameter sockets</description>
  <dependencies>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.kestrel</groupId>
      <artifactId>kestrel-diameter</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
