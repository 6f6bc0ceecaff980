# marked-identity-stops-python

**Found by** an independent test of the clients.

**How it showed.** A renewed `NAME.pem` began with a byte-order mark. Rust read it, a running Python client dropped its sound copy and could not connect again, and Go said that its inputs may have been switched.

**Cause.** Only `ca.pem` was decoded as the nodes decode it. Python checked the identity with OpenSSL, which skips the mark, and gave the bytes to gRPC, which does not.

**Fix.** Go and Python each have one reader of PEM for both files, which hands on every block encoded afresh.

The first fix of this kind mended only its examples. So `clients/cases/certificates.toml` now lists forms of authorities, keys and files, and one case tries each in all three clients. That found four more:

- Python refused an authority with a critical key identifier, once any name was revoked. It now drops the mark.
- Python's gRPC cannot use an Ed25519 key, on either side. The client says so as it loads its own, and a gateway refuses one.
- Go refused a gateway with a negative serial number only in the handshake. A gateway now refuses that certificate.
- An authority that was signed with SHA-1 was refused with a page of bytes. The message now says why.

**Test.** The fault case `certificates-work-in-every-client`.

**Cost.** A gateway no longer starts with an Ed25519 key or a negative serial number. The Python client needs `/dev/fd`, through which `ssl` reads the key without a copy on a disk.
