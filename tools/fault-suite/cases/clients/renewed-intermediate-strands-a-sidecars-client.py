"""A sidecar's client whose intermediate authority was renewed in time keeps stalling once the old one expires.

The client's file holds its certificate and an intermediate that ends in 12 s. The intermediate is issued again, with
the same key, and the file is replaced well before that. It demands that the running client, and a new one, are served
within 1 s. The control also issues the client's own certificate again.
"""

import os
import time

from harness.authorities import CA, P256
from harness.case import CONTROL, main, say, shell, wait_for
from harness.cluster import ONE_OF_EACH, Hosts

LEAF = ["extendedKeyUsage=clientAuth", "subjectAltName=URI:gridlog:client:shop,URI:gridlog:volume:acme"]


def issue(work, name, issuer, extensions, end):
    """A certificate for the key NAME.key, which is made if there is none."""
    if not os.path.exists(f"{work}/{name}.key"):
        shell("openssl", "genpkey", *P256, "-out", f"{work}/{name}.key")
    with open(f"{work}/ca.cnf", "w") as config, open(f"{work}/index", "w"):
        config.write("[ca]\ndefault_ca=it\n[it]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n")
        config.write("policy=any\nx509_extensions=more\n[any]\ncommonName=supplied\n[more]\n" + "\n".join(extensions))
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(it)) for it in (time.time() - 60, end))
    shell(*f"openssl req -new -key {name}.key -out request -subj /CN={name}".split(), cwd=work)
    signing = f"openssl ca -batch -notext -config ca.cnf -in request -startdate {start} -enddate {end} -out {name}.pem"
    shell(*signing.split(), "-cert", f"{issuer}.pem", "-keyfile", f"{issuer}.key", cwd=work)


def install(work, certs):
    with open(f"{certs}/new", "w") as file:
        file.writelines(open(f"{work}/{it}").read() for it in ("shop.pem", "middle.pem", "shop.key"))
    os.rename(file.name, f"{certs}/shop.pem")


def scenario():
    with Hosts(*ONE_OF_EACH, "--tls", hosts=["127.0.1.1", "127.0.1.7 sidecar"], in_memory=True) as cluster:
        cluster.start_all(ready=lambda: cluster.once("stat", path="/")["ok"])
        cluster.run("mkdir", "/acme")
        certs, work, end = f"{cluster.dir}/certs", cluster.path("pki"), time.time() + 12
        os.mkdir(work)
        issue(work, "middle", f"{certs}/ca", CA, end)
        issue(work, "shop", "middle", LEAF, end + 86400)
        install(work, certs)
        shop = cluster.client("--as", "shop", timeout=10)

        def uses_sidecar():
            before = cluster.node("sidecar-0")["counts"].get("writes_admitted", 0)
            shop.must("create", path=f"/acme/{time.time_ns()}")
            return cluster.node("sidecar-0")["counts"].get("writes_admitted", 0) > before

        wait_for(5, uses_sidecar, "the client does not use the sidecar")
        issue(work, "middle", f"{certs}/ca", CA, end + 86400)
        if CONTROL:
            issue(work, "shop", "middle", LEAF, end + 86400)
        install(work, certs)
        outcomes = []

        def call(who, client):
            began = time.time()
            outcome = client("create", path=f"/acme/{time.time_ns()}").get("error", "ok")
            if outcome != "ok" or time.time() - began > 1:
                outcomes.append(f"{who}: {outcome} after {time.time() - began:.1f} s")
                say(outcomes[-1])

        while time.time() < end + 25:
            call("running", shop)
            time.sleep(0.05)
        call("new", cluster.client("--as", "shop", timeout=10))
        denied = sum(it["counts"].get("messages_denied", 0) for it in cluster.nodes().values())
        return bool(outcomes), f"servers denied {denied} messages; slow or failed calls: {outcomes}"


main(scenario)
