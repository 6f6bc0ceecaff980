import sys, os, json, subprocess, tempfile, time, resource, re
sys.path.insert(0, "scripts")
import interfaces as I
new = os.path.exists("exp"); G = I.PROGRAM; S = float(os.environ.get("S", 1.5))
def show(name, trial, pid):
    try: out = I.measure(trial, pid)
    except Exception as e: out = "failed " + type(e).__name__
    print(name, re.sub(r",\d+/s, gateway", "k", out).replace("lag_", "").replace("undelivered=0", ""), flush=True)
def cluster(machine, where=None):
    d = tempfile.mkdtemp(dir=where); os.environ["GRIDLOG_CONFIG"] = d + "/c/cluster.toml"
    return d, I.serving("up", "--dir", d + "/c", "--machine", machine, "--shards", "2", "--lanes", "2")
gateway = lambda: I.serving("gateway", "--listen", "127.0.0.1:0")
d, up = cluster("metadata")
with up:
    I.make_volumes(); I.GO_PROGRAM = "./go-b"
    for us in ["6", "0", "3"] if new else ["6"]:
        os.environ["WAKE_US"] = us
        with gateway() as (pid, a):
            show("w" + us, lambda: I.Interfaces([a], S).watch("/split", 1000, 500000), pid)
    os.environ["WAKE_US"] = "6"
    with gateway() as (pid, a):
        i = I.Interfaces([a], S)
        show("w50k", lambda: i.watch("/whole", 1000, 50000), pid)
        for op, v in [("stat", "/whole"), ("create", "/split")]:
            show("rust " + op, lambda: i.rust(op, v, 4096), pid)
            for name, env in [("b", {}), ("c", {}), ("b", {"GOGC": "800"}), ("c", {"GOGC": "800"}), ("b", {"GOMAXPROCS": "6"})] if new else [("b", {})]:
                I.GO_PROGRAM = "./go-" + name; os.environ.update(env)
                show(f"go-{name} {''.join(env)}", lambda: i.go(op, v, 4096), pid)
                for k in env: del os.environ[k]
        if new:
            show("py tasks", lambda: i.python_tasks("stat", 1000), pid)
            show("py batch", lambda: i.python_batches("stat", 20000), pid)
            show("pipe", lambda: I.pipe("stat", 300000, "--in-flight=1024"), pid)
subprocess.run(["rm", "-rf", d])
d, up = cluster("stream", None if new else "/dev/shm")
with up:
    for f in ["--writers 16 --rate 3000000", "--streams 16 --writers 8 --rate 7500000"]:
        o = subprocess.run(f"{G} stream bench --seconds 2 --json {f}", shell=True, capture_output=True, text=True)
        print(re.sub('["{}]', "", o.stdout) + o.stderr[-60:], end="")
subprocess.run(["rm", "-rf", d])
if not new:
    os.system("dd if=/dev/zero of=/tmp/dd bs=4M count=300 oflag=dsync 2>&1 | tail -1; rm /tmp/dd")
