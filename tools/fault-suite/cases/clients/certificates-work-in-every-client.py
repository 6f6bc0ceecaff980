"""Every form in clients/cases/certificates.toml that gridlog accepts must work in the Rust, Go and Python clients.

A client may instead refuse it as it loads the files, with the cause that the table gives. Python is also tried once a
name is revoked, since it then verifies the gateway with another library. PART names the table's part: `authorities`,
`holders` or `files`. With CONTROL=1 only the first form of that part is tried.
"""

import os
import re
import shutil
import subprocess
import tomllib

from harness.authorities import CA, GO, P256, go_stat, python_client, python_stat, serve
from harness.case import CONTROL, SetUpFailed, main, say, shell
from harness.languages import go_program
from harness.programs import end, site

PART = os.environ.get("PART", "authorities")
with open("clients/cases/certificates.toml", "rb") as table:
    FORMS = list(tomllib.load(table)[PART].items())[: 1 if CONTROL else None]
USAGES = ["keyUsage=critical,digitalSignature", "extendedKeyUsage=clientAuth,serverAuth"]
NAMES = {
    "shop": "subjectAltName=URI:gridlog:client:shop,URI:gridlog:volume:acme",
    "gateway": "subjectAltName=URI:gridlog:gateway:gateway,DNS:gateway.gridlog",
}


def read(path):
    with open(path, encoding="utf-8") as file:
        return file.read()


def write(path, text, encoding="utf-8"):
    with open(path, "wb") as file:
        file.write(text.encode(encoding))


def certify(stem, form, extensions, issuer=None):
    """Writes STEM.pem and STEM.key."""
    shell("openssl", "genpkey", *(form["key"].split() if "key" in form else P256), "-out", f"{stem}.key")
    write(config := site.path("openssl.cnf"), f"[req]\n{form.get('config', '')}\n")
    extensions = ([] if form.get("bare") else extensions) + form.get("extensions", [])
    signer = ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    subject = form.get("subject", f"/O=Acme/CN={os.path.basename(stem)}")
    shell("openssl", "req", "-x509", "-config", config, "-subj", subject, "-days", "900", "-key", f"{stem}.key",
          "-out", f"{stem}.pem", *signer, *form.get("options", "").split(),
          *(word for it in extensions for word in ("-addext", it)))  # fmt: skip
    return stem


def make_authority(name, form):
    """Returns a folder with its ca.pem and ca.key."""
    os.makedirs(folder := site.path("authorities", name))
    root = certify(site.path("root"), form["root"], CA) if "root" in form else None
    certify(f"{folder}/ca", form, CA, root)
    if root and not form["root"].get("absent"):
        write(f"{folder}/ca.pem", read(f"{folder}/ca.pem") + read(f"{root}.pem"))
    return folder


def in_python(address, certs):
    try:
        with python_client(address, certs) as client:
            return python_stat(client)
    except (OSError, ValueError) as error:
        return f"refused: {error}"


class Trials:
    def __init__(self):
        self.go, self.wrong, self.count = go_program(site.root, GO), [], 0

    def judge(self, name, language, said, expected):
        self.count += 1
        say(name, language, said)
        if not (expected[language] in said if language in expected else said == "ok"):
            self.wrong.append(f"{name} in {language}: {said[-200:]}")

    def copy(self, cluster, certs):
        """A holder's own folder, and its configuration."""
        shutil.rmtree(folder := site.path("holder"), ignore_errors=True)
        shutil.copytree(certs, f"{folder}/certs")
        write(f"{folder}/cluster.toml", re.sub(r"(?m)^dir = .*", 'dir = "certs"', read(cluster.config)))
        return f"{folder}/certs", f"{folder}/cluster.toml"

    def in_rust(self, name, cluster, config, expected):
        done = cluster.attempt("--as", "shop", "stat", "/acme", config=config)
        self.judge(name, "rust", done.stderr.strip() if done.returncode else "ok", expected)
        return done.returncode == 0

    def in_others(self, name, address, certs, expected):
        self.judge(name, "go", go_stat(self.go, address, certs), expected)
        self.judge(name, "python", in_python(address, certs), expected)

    def after_a_revocation(self, name, address, certs, expected):
        write(f"{certs}/ca.pem", read(f"{certs}/ca.pem") + "revoked: retired\n")
        self.judge(f"{name} after a revocation", "python", in_python(address, certs), expected)

    def authorities(self, cluster, address, usual):
        for name, form in FORMS:
            folder = make_authority(name, form)
            certs, config = self.copy(cluster, usual)
            write(f"{certs}/ca.pem", read(f"{usual}/ca.pem") + read(f"{folder}/ca.pem"))
            if self.in_rust(f"beside {name}", cluster, config, expected := form.get("beside", {})):
                self.in_others(f"beside {name}", address, certs, expected)
                self.after_a_revocation(f"beside {name}", address, certs, expected)
        cluster.__exit__(None, None, None)
        for name, form in FORMS:
            try:
                own, own_address = serve(folder := site.path("authorities", name))
            except SetUpFailed as refusal:
                self.judge(name, "rust", str(refusal), form)
                continue
            with own:
                self.in_rust(name, own, own.config, form)
                self.in_others(name, own_address, folder, form)
                self.after_a_revocation(name, own_address, folder, form)

    def holders(self, cluster, address, usual):
        lower = certify(site.path("lower"), {}, CA, f"{usual}/ca")
        for name, form in FORMS:
            for holder, names in NAMES.items():
                certs, config = self.copy(cluster, usual)
                issuer = lower if form.get("below") else f"{usual}/ca"
                stem = certify(site.path(f"own-{holder}"), form, [*USAGES, names], issuer)
                key = shell("openssl", "pkey", "-in", f"{stem}.key", *["-traditional"] * ("traditional" in form))
                chain = read(f"{stem}.pem") + (read(f"{lower}.pem") if issuer == lower else "")
                write(f"{certs}/{holder}.pem", chain + key)
                if holder == "shop":
                    if self.in_rust(f"client {name}", cluster, config, form):
                        self.in_others(f"client {name}", address, certs, form)
                    continue
                pipes, expected = dict(stdout=subprocess.PIPE, stderr=subprocess.PIPE), form.get("gateway", {})
                gateway = cluster.spawn("--config", config, "gateway", "--listen", "127.0.0.1:0", **pipes)
                ready = gateway.stdout.readline().split()
                self.judge(f"gateway {name}", "rust", "ok" if ready else gateway.stderr.read(), expected)
                if ready:
                    self.in_others(f"gateway {name}", ready[1], certs, expected)
                    self.after_a_revocation(f"gateway {name}", ready[1], certs, expected)
                end(gateway)

    def files(self, cluster, address, usual):
        for name, form in FORMS:
            for file in [form["only"]] if "only" in form else ["ca.pem", "NAME.pem"]:
                certs, config = self.copy(cluster, usual)
                text = read(path := f"{certs}/{file.replace('NAME', 'shop')}")
                for pattern, replacement in form.get("replace", []):
                    text = re.sub(pattern, replacement, text)
                write(path, text, form.get("encoding", "utf-8"))
                if self.in_rust(f"{name} {file}", cluster, config, form):
                    self.in_others(f"{name} {file}", address, certs, form)


def scenario():
    trials, usual = Trials(), make_authority("own", {"subject": "/O=Acme/CN=own"})
    cluster, address = serve(usual)
    with cluster:
        getattr(trials, PART)(cluster, address, usual)
    say("\n".join(trials.wrong))
    return bool(trials.wrong), "; ".join(trials.wrong) or f"{trials.count} trials went as the table says"


main(scenario)
