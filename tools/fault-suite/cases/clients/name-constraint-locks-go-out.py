"""The cluster has an authority of its own, which is limited to the DNS names below `gridlog`, and so to the two that it
needs. `init` and `certs` accept it, and Rust and Python are served.

The Go client must be served too, though the authority also has a critical extension that nobody knows.
With CONTROL=1 it has neither.
"""

from harness.authorities import CA, GO, authority, go_stat, python_client, python_stat, serve
from harness.case import CONTROL, main, need
from harness.languages import go_program
from harness.programs import site


def scenario():
    certs, program = site.path("certs"), go_program(site.root, GO)
    extensions = ["nameConstraints=critical,permitted;DNS:gridlog", "2.999.1=critical,ASN1:NULL"]
    authority(certs, "ca", CA + ([] if CONTROL else extensions))
    cluster, gateway = serve(certs)
    with cluster:
        need(python_stat(python_client(gateway, certs)) == "ok", "Python is not served")
        answer = go_stat(program, gateway, certs)
        return answer != "ok", f"Rust and Python are served, and Go gets: {answer[-220:]}"


main(scenario)
