<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-session</artifactId>
  <description>Sessions, COPY and backup.</description>

  <dependencies>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-keyed</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-dataflow</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-simulation</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-transaction</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
