<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-storage</artifactId>
  <description>Log, memtable, column segments and compaction.</description>

  <dependencies>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-common</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.airlift</groupId>
      <artifactId>aircompressor-v3</artifactId>
    </dependency>
  </dependencies>
</project>
