<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.callswitch</groupId>
    <artifactId>callswitch-parent</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>callswitch-backup</artifactId>
  <description>Backups of a running cluster, and the first state of a cluster that is restored from one.</description>
  <dependencies>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-controller</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.callswitch</groupId>
      <artifactId>callswitch-feed</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
