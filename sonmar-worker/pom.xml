<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.sonmar</groupId>
    <artifactId>sonmar</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sonmar-worker</artifactId>
  <description>The worker role: runs plan fragments at a cut</description>

  <dependencies>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-dispatch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-incremental</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
