<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.sonmar</groupId>
    <artifactId>sonmar</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sonmar-rpc</artifactId>
  <description>Request and reply transport between nodes</description>

  <dependencies>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-common</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-tcnative-boringssl-static</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
