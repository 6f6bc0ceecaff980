"""The cluster has an authority of its own, which is limited to the DNS names below `gridlog`, and so to the two that it
needs. `init` and `certs` accept it, and Rust and Python are served.

The Go client must be served too, or else `init` must refuse the authority. With CONTROL=1 it has no such limit.
"""

from harness.authorities import CA, GO, authority, go_stat, python_client, python_stat, serve
from harness.case import CONTROL, SetUpFailed, main, need
from harness.languages import go_program
from harness.programs import site


def scenario():
    certs, program = site.path("certs"), go_program(site.root, GO)
    authority(certs, "ca", CA + ([] if CONTROL else ["nameConstraints=critical,permitted;DNS:gridlog"]))
    try:
        cluster, gateway = serve(certs)
    except SetUpFailed as error:
        need("`gridlog init` failed" in str(error), str(error))
        return False, str(error)
    with cluster:
        need(python_stat(python_client(gateway, certs)) == "ok", "Python is not served")
        answer = go_stat(program, gateway, certs)
        return answer != "ok", f"Rust and Python are served, and Go gets: {answer[-220:]}"


main(scenario)
