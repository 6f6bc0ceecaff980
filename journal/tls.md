# TLS: where rights are kept, and what a handshake costs

**Rights are in the certificate,** as URI names, and the batcher checks them. A table of grants in
the replicated state could revoke at once, but every replica would pay for it on every command, and
the log would have to know what a volume is. We did not build it. The price of our choice is that a
grant lasts as long as its certificate.

**A certificate and its key are one file.** As two, a node that rereads them every second would
sometimes see a new certificate with the old key.

**Handshakes were eight times too dear.** We opened 3,000 connections to one batcher to measure
their memory, and saw that each took 4.3 ms of its event loop. We first suspected that the loop was
spinning. `perf` showed P-384 arithmetic: our release of rcgen makes P-384 keys by default, and
rustls with ring offers that curve for the key exchange too. With P-256 keys, and only X25519 and
P-256 for the exchange, a connection takes 0.56 ms. A stranger can no longer choose the costly curve.

**Other costs,** from a dev build on a machine with a load average of 50 to 70, one run each:

| | Plain | TLS |
| --- | --- | --- |
| Resident memory for an idle client | 0.5 kB | 9 kB |
| CPU an operation, all nodes and the generator, at 500,000 a second of the mix | 12.6 µs | 13.7 µs |

That is 9% more CPU at a fixed rate. It is not a measurement of the highest rate.
