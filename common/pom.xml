<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.lepanto</groupId>
    <artifactId>lepanto</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>lepanto-common</artifactId>
  <description>Types, column vectors, errors, and the injected clock, disk and network.</description>

  <dependencies>
    <!-- Only for the abbreviations of time zones, which the JDK's database omits. -->
    <dependency>
      <groupId>joda-time</groupId>
      <artifactId>joda-time</artifactId>
    </dependency>
  </dependencies>

  <!-- SimdKernels uses the Vector API, which is optional at run time. -->
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <compilerArgs combine.children="append">
                <arg>--add-modules=jdk.incubator.vector</arg>
                <arg>-Xlint:-incubating</arg>
              </compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>simd-kernels</id>
            <goals>
              <goal>test</goal>
            </goals>
            <configuration>
              <argLine>${test.jvmOptions} --add-modules=jdk.incubator.vector</argLine>
              <includes>
                <include>**/simd/*Test.java</include>
              </includes>
              <reportNameSuffix>simd</reportNameSuffix>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
