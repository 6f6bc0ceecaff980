# On a large cluster, Go and Python watchers got nothing

**How it showed.** With 128 lanes, and a gateway 50 ms from the cluster, a watcher of `/` got no change and no error.

**Cause.** A new watch finds the lanes one read after another. The clients ended every stream after 5 s, in order to find
frozen gateways, and the next began again from one lane.

**Fix.** The gateway runs a watch's rounds in a task of their own. If none has ended for two seconds, the stream sends a
response with `waiting` set and the position unchanged. The clients keep a stream until it has been silent for 5 s,
counted only while their caller waits.

**Tests.** `a_watch_speaks_while_it_waits_for_the_cluster`, `test_a_stream_lasts_while_its_gateway_speaks_and_no_longer`
and `TestAStreamLastsWhileItsGatewaySpeaksAndNoLonger`.

**Cost.** `WatchResponse` has a new field. A Python watch has a thread while it is iterated. The first round still takes a
read for each lane.
