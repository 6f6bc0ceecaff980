"""A virtual machine with the leader, a proxy and an acceptor is reverted. All three find out, and the replicas still diverge.

1. One of two replicas is stopped. Under load, `savevm` takes a snapshot, and more files are acknowledged.
2. `loadvm` puts the machine back, and its network comes up 2 s later. Its nodes find out, start again and catch up.
3. The replica is started, and the machine's acceptor is the first to answer it.

Every acknowledged file must be as it was, and no replica may diverge. CONTROL=1 only pauses the machine in step 2.
It needs Debian's qemu-system-x86, qemu-utils, busybox-static and linux-image-cloud-amd64, and no KVM.
"""

import glob
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time

from harness.case import CONTROL, main, say, shell, wait_for, within
from harness.cluster import SMALL, Hosts
from harness.programs import PROGRAM

ROOT = os.environ.get("VM_ROOT", "")
MACHINE, SECOND, THIRD = "10.9.0.1", "10.9.0.2", "10.9.0.3"
MODULES = "virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci failover net_failover virtio_net virtio_blk"
INIT = """#!/busybox sh
/busybox --install -s /bin
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mkdir /dev/shm; mount -t tmpfs shm /dev/shm
for module in {modules} {modules}; do insmod /$module.ko 2>/dev/null; done
sleep 1; mount -t ext4 /dev/vda /data
ip link set lo up; ip link set eth0 up; ip addr add {machine}/24 dev eth0
for name in {names}; do /gridlog --config /cluster.toml node --insecure --name $name --data /data/$name & done
sleep 1000
"""


class VirtualMachine:
    def __init__(self, cluster, names):
        top, env = cluster.path("initramfs"), dict(os.environ, LD_LIBRARY_PATH=f"{ROOT}/usr/lib/x86_64-linux-gnu:{ROOT}/lib/x86_64-linux-gnu")
        env["QEMU_MODULE_DIR"] = f"{ROOT}/usr/lib/x86_64-linux-gnu/qemu"
        for folder in ["bin", "proc", "sys", "dev", "data"]:
            os.makedirs(f"{top}/{folder}")
        for library in re.findall(r"(/\S+) \(", shell("ldd", PROGRAM)):
            os.makedirs(top + os.path.dirname(library), exist_ok=True)
            shutil.copy(library, top + library)
        kernel = glob.glob(f"{ROOT}/boot/vmlinuz-*-cloud-amd64")[0]
        for module in MODULES.split():
            shutil.copy(glob.glob(f"{ROOT}/lib/modules/{kernel.split('vmlinuz-')[1]}/**/{module}.ko", recursive=True)[0], top)
        shutil.copy(f"{ROOT}/bin/busybox", top), shutil.copy(cluster.config, top)
        shell("objcopy", "--strip-debug", PROGRAM, f"{top}/gridlog")
        with open(f"{top}/init", "w") as file:
            file.write(INIT.format(modules=MODULES, machine=MACHINE, names=" ".join(names)))
        os.chmod(f"{top}/init", 0o755)
        shell("sh", "-c", "find . | ./busybox cpio -o -H newc > ../initrd", cwd=top)
        shell("mkfs.ext4", "-q", "-d", os.path.dirname(cluster.folders[names[0]]), cluster.path("raw"), "512M")
        shell(f"{ROOT}/usr/bin/qemu-img", "convert", "-O", "qcow2", cluster.path("raw"), cluster.path("disk"), env=env)
        ip("tuntap add tap0 mode tap", "link set tap0 master switch up")
        flags = (
            f"-accel tcg -cpu max -m 512 -nodefaults -display none -L {ROOT}/usr/share/qemu -L {ROOT}/usr/share/seabios "
            f"-kernel {kernel} -initrd initrd -append console=ttyS0 -serial file:console -drive file=disk,if=virtio "
            "-netdev tap,id=n,ifname=tap0,script=no,downscript=no -device virtio-net-pci,netdev=n,romfile= "
            "-monitor unix:monitor,server,nowait"
        )
        cluster.started.append(subprocess.Popen([f"{ROOT}/usr/bin/qemu-system-x86_64", *flags.split()], cwd=cluster.root, env=env))
        self.monitor = socket.socket(socket.AF_UNIX)
        wait_for(20, lambda: self.monitor.connect_ex(cluster.path("monitor")) == 0, "QEMU did not start")
        self.prompt()

    def prompt(self):
        said = b""
        while not said.endswith(b"(qemu) "):
            said += self.monitor.recv(4096)
        return said

    def order(self, command):
        self.monitor.sendall(f"{command}\n".encode())
        say(command, self.prompt().partition(b"\r\n")[2])


def ip(*commands, at=None):
    for command in commands:
        shell(*(["nsenter", "-n", "-t", at] if at else []), "ip", *command.split())


class Bridged(Hosts):
    """The second and third hosts each have a network namespace, and a cable to one bridge."""

    def connect(self):
        ip("link add name switch type bridge", "addr add 10.9.0.254/24 dev switch", "link set switch up")
        self.spaces = {}
        for host in SECOND, THIRD:
            self.spaces[host] = at = str(super().spawn("--net", "sleep", "1000", program="unshare").pid)
            wait_for(5, lambda at=at: os.readlink(f"/proc/{at}/ns/net") != os.readlink("/proc/self/ns/net"), "no namespace")
            ip(f"link add to-{host} master switch type veth peer name eth0 netns {at}", f"link set to-{host} up")
            ip("link set lo up", f"addr add {host}/24 dev eth0", "link set eth0 up", at=at)

    def spawn(self, *args, **more):
        if args[0] != "node":
            return super().spawn(*args, **more)
        inside = ["-n", "-t", self.spaces[self.host[args[2]]], PROGRAM]
        return super().spawn(*inside, *args, program="nsenter", **more)

    def plug(self, host, is_in):
        ip(f"link set to-{host} {'master switch' if is_in else 'nomaster'}")


def scenario():
    hosts = [f"{MACHINE} acceptor leader proxy", f"{SECOND} acceptor replica", f"{THIRD} acceptor replica batcher"]
    with Bridged(*SMALL, "--lanes", 1, "--replicas", 2, hosts=hosts, settings={"patience_ms": int(os.environ.get("PATIENCE_MS", "500"))}) as cluster:
        cluster.connect()
        inside = [name for name, host in cluster.host.items() if host == MACHINE]
        acceptors, (other, resting) = cluster.named("acceptor"), cluster.named("replica")
        for name in acceptors:
            cluster.run("format", "--name", name, "--data", cluster.folders[name])
        machine = VirtualMachine(cluster, inside)
        cluster.start(*(name for name in cluster.members if name not in inside))
        wait_for(90, cluster.is_whole, "the cluster did not start", pause=1)
        ask = cluster.client(timeout=30)
        for path in "/v", *(f"/v/warm-{number}" for number in range(20)):
            ask.must("mkdir", path=path)
        cluster.stop(resting)
        files, done = {}, threading.Event()

        def write(client, me):
            while not done.is_set():
                path = f"/v/{me}-{len(files)}"
                files[path] = client.must("create", path=path)["id"]

        writers = [threading.Thread(target=write, args=(cluster.client(timeout=30), me)) for me in range(4)]
        [it.start() for it in writers]
        time.sleep(1)
        before = len(files)
        machine.order("savevm before")
        time.sleep(2)
        done.set(), [it.join() for it in writers]
        time.sleep(1)

        ip("link set tap0 nomaster")
        machine.order("stop")
        if not CONTROL:
            machine.order("loadvm before")
        machine.order("cont")
        time.sleep(2)
        ip("link set tap0 master switch")

        def noticed():
            return open(cluster.path("console"), errors="replace").read().count("gone back in time")

        within(15, lambda: CONTROL or noticed() == len(inside))
        wait_for(60, lambda: all(map(cluster.is_voter, acceptors)), "an acceptor does not vote")
        ask.must("mkdir", path="/v/after")

        # Otherwise the emulated acceptor is never the first to answer.
        cluster.send_signal(signal.SIGSTOP, acceptors[2]), ip(f"route add blackhole {SECOND}", at=cluster.spaces[THIRD])
        cluster.start(resting)
        time.sleep(2)
        cluster.send_signal(signal.SIGCONT, acceptors[2])
        wrong, read = set(), cluster.client(timeout=4)
        for path in list(files)[before:]:
            if (said := read("stat", path=path)).get("error") == "unavailable":
                break
            if said.get("id") != files[path]:
                wrong.add((path, said.get("error", "another ID")))
        ip(f"route del blackhole {SECOND}", at=cluster.spaces[THIRD])
        diverged = within(6, lambda: [it for it in (other, resting) if cluster.has_diverged(it)])
        cluster.show()
        say(cluster.log(resting)[-1500:])
        return bool(wrong or diverged), (
            f"{noticed()} of {len(inside)} nodes noticed a revert; wrong answers for acknowledged files: {len(wrong)} {sorted(wrong)[:4]}; "
            f"diverged: {diverged}; `health` gives {cluster.health()}"
        )


main(scenario)
