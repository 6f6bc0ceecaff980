s/(us\/op):[^;]*/\1/
s/ refused 0 wrong 0 agree;/ ok/
s/ p50 / /
s/^(one-volume|larchmont|frontends|kv|lease-heavy|store):? //
s/k\/s/k/g
s/none refused; //
s/ partitions, [0-9]+ split directories/p/
s/ resident bytes a file/B/
s/(system|version|tuned|workload|conns|server_cores|client_cores)=[^ ]* //g
s/ errors=0//
s/[a-z0-9_]+=//g
s/ records a second; all.*and checked//
s/  max .*//
s/ ms//g
s/nowledged|lowed//
s/, caller ([0-9.]+) us, gateway ([0-9.]+) us/ \1 \2/
s/\|//g
