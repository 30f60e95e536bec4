<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>depot</groupId>
    <artifactId>depot-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>depot-osm</artifactId>
  <description>Reads the roads of an OpenStreetMap extract, with GraphHopper</description>

  <dependencies>
    <dependency>
      <groupId>depot</groupId>
      <artifactId>depot-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.graphhopper</groupId>
      <artifactId>graphhopper-core</artifactId>
      <version>11.0</version>
      <exclusions>
        <!-- Only for elevation. -->
        <exclusion>
          <groupId>org.apache.xmlgraphics</groupId>
          <artifactId>xmlgraphics-commons</artifactId>
        </exclusion>
        <!-- Only for estimating missing speed limits, which is off. -->
        <exclusion>
          <groupId>de.westnordost</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
