//! Endpoints on real loopback sockets, all turned by the test's one thread.

mod clients;
mod harness;
mod links;
mod tls;
