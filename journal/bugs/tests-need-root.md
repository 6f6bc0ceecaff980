# tests-need-root

**How it showed.** The README's two commands were run from a fresh clone, on two cores, as the user `nobody`. Two tests failed that pass as root.

**Cause.** `a_link_whose_packets_vanish_is_dialled_afresh_until_they_get_through` put a packet filter on a TCP socket, and the kernel refused that without privileges.
`a_sidecar_drops_tls_only_for_a_client_that_is_connected_to_it_directly` expected a sidecar to drop TLS for its own user. A sidecar rightly never does so for
`nobody`, since the kernel gives that ID to every user of another namespace.

**Fix.** The first test makes packets vanish by demanding a time to live that none has. The second expects TLS to stay if it runs as `nobody`. For any other user its demands are unchanged.

**Test.** Those two, run as `nobody`.

**Cost.** None.
