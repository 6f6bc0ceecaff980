<!-- Only names the jars for run.sh; nothing is built. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>peers</groupId>
  <artifactId>aeron</artifactId>
  <version>1</version>
  <dependencies>
    <dependency><groupId>io.aeron</groupId><artifactId>aeron-all</artifactId><version>1.47.4</version></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
  </dependencies>
</project>
