<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-catalog</artifactId>
  <description>The catalog, system tables and privileges.</description>

  <dependencies>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-operator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-transaction</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ongres.scram</groupId>
      <artifactId>scram-common</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
