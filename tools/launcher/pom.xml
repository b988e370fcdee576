<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.callswitch</groupId>
    <artifactId>callswitch-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>callswitch-launcher</artifactId>
  <description>Creates clusters and runs their processes on one machine.</description>
  <properties>
    <!-- Every Netty write and close returns a future, and a failed one closes the channel anyway. -->
    <errorprone.moduleArguments>-Xep:FutureReturnValueIgnored:OFF</errorprone.moduleArguments>
  </properties>
  <dependencies>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-trunk</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-phones</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
