//! Endpoints on real loopback sockets, all turned by the test's one thread.

mod clients;
mod harness;
mod io_threads;
mod links;
mod mailboxes;
mod memory;
mod rights;
mod siblings;
mod strangers;
mod tenants;
mod tls;
