<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.sonmar</groupId>
    <artifactId>sonmar</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>sonmar-benchmark</artifactId>
  <description>Workloads, their independent model and the demo</description>

  <dependencies>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-local-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-archive</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.sonmar</groupId>
      <artifactId>sonmar-tiering</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>arrow-vector</artifactId>
    </dependency>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>arrow-memory-unsafe</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
    </dependency>
    <dependency>
      <groupId>io.trino.tpch</groupId>
      <artifactId>tpch</artifactId>
    </dependency>
    <dependency>
      <groupId>org.duckdb</groupId>
      <artifactId>duckdb_jdbc</artifactId>
      <scope>runtime</scope>
    </dependency>
  </dependencies>
</project>
