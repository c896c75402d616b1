<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-transaction</artifactId>
  <description>Locks, validation, commit and snapshots.</description>

  <dependencies>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>io.lepanto</groupId>
      <artifactId>lepanto-simulation</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- Shares TransactionCluster with the simulation of sessions. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
