#!/bin/bash
# An experiment: each call runs the next step.
cd "$(dirname "$0")/.."; ulimit -n $(ulimit -Hn); mkdir -p /tmp/kn; echo >>/tmp/kn/n; n=$(wc -l </tmp/kn/n)
G=target/release/gridlog F=target/fat/release/gridlog
P='--shards 2 --replicas 3 --lanes 3 --batchers 3 --unbatchers 3 --tls'
k() { python3 scripts/knobs.py $G /tmp/kn/p one-volume 55 "$@" $P 2>&1; }
case $n in
1) lscpu | grep 'Model\|L3\|L2\|Thread' | tr -s ' '; cat /sys/devices/system/cpu/cpuidle/current_driver; ls -l $G $F; k 1300 8;;
2|3|4) KNOBS=1 k 1300 40;;
5) OTHER=2:$F k 1200 8; OTHER=0:$F k 1200 8;;
6) OTHER=1:$F k 1200 8; G=$F k 1200 8;;
esac; true
