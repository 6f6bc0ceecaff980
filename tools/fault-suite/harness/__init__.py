"""What the cases share. See ../README.md."""

# The cases add addresses and filter packets, so they must not run where a packet could leave the
# machine.
if len(open("/proc/self/net/route").readlines()) > 1:
    raise SystemExit("a case needs namespaces of its own: start it with tools/fault-suite/run")
