#!/usr/bin/env bash
# Usage: run.sh [seconds]
#
# Starts an HDFS NameNode on loopback, whose edits are synced on three JournalNodes. Loads 200,000
# empty files, runs a closed loop of a mix like the main job's, and prints a line for each depth.
# Needs Java 17 and Maven.
#
#   DEPTHS      the numbers of outstanding requests to try (default 256)
#   IN_PROCESS  1: run Hadoop's own NNThroughputBenchmark instead, with that many threads for each of
#               DEPTHS. It calls a NameNode with one local journal directly, so there is no network.
#   FILES       how many files to load (default 200000)
#   HANDLERS    the NameNode's threads for calls (default 4: more contend for its one lock)
#   CPUS        a taskset list for servers and load, such as 0-15
#   PORT        the first of 8 ports (default 24100)
#   TMPDIR      where the data goes: it must be a real disk, not tmpfs
set -euo pipefail
seconds=${1:-15} port=${PORT:-24100} files=${FILES:-200000}
source "$(dirname "$0")/../java.sh"
server=org.apache.hadoop.hdfs.server.namenode
java=(java -Xms8g -Xmx8g -XX:+UseParallelGC --add-opens java.base/java.lang=ALL-UNNAMED)

# configure NAME=VALUE... Permissions, access times, the lock's fairness and all logging are off, in the NameNode's favour.
configure() {
  printf '%s\n' log4j.rootLogger=ERROR,out log4j.threshold=ERROR log4j.appender.out=org.apache.log4j.ConsoleAppender \
    log4j.appender.out.layout=org.apache.log4j.SimpleLayout >log4j.properties
  {
    echo '<configuration>'
    for setting in "hadoop.tmp.dir=$tmp" dfs.permissions.enabled=false dfs.namenode.accesstime.precision=0 \
      dfs.namenode.fslock.fair=false dfs.namenode.top.enabled=false \
      "dfs.namenode.http-address=127.0.0.1:$((port + 1))" "$@"; do
      echo "<property><name>${setting%%=*}</name><value>${setting#*=}</value></property>"
    done
    echo '</configuration>'
  } >hdfs-site.xml
}

format() { java $server.NameNode -format -force >format.log 2>&1; }
await_port() { timeout 120 bash -c "until : </dev/tcp/127.0.0.1/$1; do sleep 0.2; done" 2>/dev/null; }

if ((${IN_PROCESS:-0})); then
  configure
  sed -i "s/^log4j.threshold=.*/log4j.logger.$server.NNThroughputBenchmark=INFO/" log4j.properties
  for threads in ${DEPTHS:-256}; do
    for op in create fileStatus rename delete; do
      format
      "${java[@]}" $server.NNThroughputBenchmark -op $op -threads "$threads" -files "$files" >benchmark.log 2>&1
      echo "system=hdfs-in-process op=$op threads=$threads ops_per_s=$(grep -oP 'Ops per sec: \K\d+' benchmark.log)"
    done
  done
  exit
fi

journals="127.0.0.1:$((port + 2));127.0.0.1:$((port + 3));127.0.0.1:$((port + 4))"
configure "fs.defaultFS=hdfs://127.0.0.1:$port" "dfs.namenode.edits.dir=qjournal://$journals/peers" \
  "dfs.namenode.handler.count=${HANDLERS:-4}" ipc.server.read.threadpool.size=4 ipc.server.handler.queue.size=1000 \
  ipc.server.listen.queue.size=4096 dfs.journalnode.enable.sync=false
for i in 0 1 2; do
  serve journal-$i java org.apache.hadoop.hdfs.qjournal.server.JournalNode "-Ddfs.journalnode.edits.dir=$tmp/journal-$i" \
    "-Ddfs.journalnode.rpc-address=127.0.0.1:$((port + 2 + i))" "-Ddfs.journalnode.http-address=127.0.0.1:$((port + 5 + i))"
done
for i in 0 1 2; do await_port $((port + 2 + i)); done
format
serve namenode "${java[@]}" $server.NameNode
await_port "$port"
# shellcheck disable=SC2086
"${java[@]}" "-Dfiles=$files" "$here/Load.java" "$seconds" ${DEPTHS:-256}
