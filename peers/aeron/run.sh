#!/usr/bin/env bash
# Usage: run.sh [seconds]
#
# Starts three members of Aeron Cluster's sample echo service, which sync the log before they answer.
# One client offers messages of 64 bytes in an open loop, and prints a line for each rate.
# Needs Java 17 and Maven. The sample fixes its ports, from 9000 to 9205 on loopback.
#
#   RATES   the messages a second to try
#   SPIN    1: idle threads spin, and do not sleep. That needs a core for each of about 15
#   CPUS    a taskset list for servers and load, such as 0-15
#   TMPDIR  where the data goes: it must be a real disk, not tmpfs
set -euo pipefail
source "$(dirname "$0")/../java.sh"
shared_memory=$(mktemp -d -p /dev/shm)
java=(java -XX:+UseParallelGC "-Daeron.dir=$shared_memory/aeron" -Dagrona.disable.bounds.checks=true
  -Daeron.mtu.length=8k -Daeron.{socket.so_rcvbuf,socket.so_sndbuf,rcv.initial.window.length}=2m
  --add-opens=java.base/{jdk.internal.misc,java.util.zip,sun.nio.ch}=ALL-UNNAMED)
((${SPIN:-0} == 0)) ||
  java+=(-Daeron.{shared,archive,cluster,sender,receiver}.idle.strategy=org.agrona.concurrent.BusySpinIdleStrategy)
for i in 0 1 2; do
  serve member-$i "${java[@]}" -Xmx256m -Daeron.cluster.tutorial.nodeId=$i -Daeron.cluster.ingress.channel=aeron:udp \
    -Daeron.cluster.tutorial.hostnames=127.0.0.1,127.0.0.1,127.0.0.1 \
    -Daeron.{archive,archive.catalog,cluster}.file.sync.level=1 io.aeron.samples.cluster.EchoServiceNode
done
# shellcheck disable=SC2086
"${java[@]}" "$here/Load.java" "${1:-15}" ${RATES:-500000 1000000 1250000 1500000 2000000 3000000}
