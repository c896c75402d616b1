<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-sql</artifactId>
  <description>Parser, analyzer, catalog model and planner.</description>

  <dependencies>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-common</artifactId>
    </dependency>
  </dependencies>
</project>
