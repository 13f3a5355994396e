<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.sonmar</groupId>
    <artifactId>sonmar</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sonmar-execution</artifactId>
  <description>Physical plans, operators and aggregates</description>

  <dependencies>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-functions</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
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
