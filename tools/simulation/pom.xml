<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.callswitch</groupId>
    <artifactId>callswitch-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>callswitch-simulation</artifactId>
  <description>The whole cluster, with clients, phones and faults, on one seeded thread.</description>
  <dependencies>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-assembly</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-phones</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-testkit</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
