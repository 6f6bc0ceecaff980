# own-authority-issues-bad-certificates

**How it showed.** With an authority named `DC=com, DC=example, CN=Storage`, `gridlog init --tls --certs` succeeded, and no node accepted any of its certificates.

**Cause.** rcgen keeps a name as a map, so it dropped one `DC` from the issuer's name. Nothing checked a certificate once it was signed. So any other fault of the authority, such as a name
constraint, also gave useless files, and `certs renew` put them over good ones. `init` also wrote `cluster.toml`, and with `--restore` used up a generation, before it opened the authority.

**Fix.** The issuer's name is now the authority's own bytes. Every certificate is verified against `ca.pem`, as a client's and where it applies as a server's, and a command writes none until
all have passed. rustls takes an authority's own dates, `CA:TRUE` and usages on trust, while Go and OpenSSL do not, so those are checked apart. `init` signs a trial certificate before it
writes anything. A key in another format is now blamed on `ca.key`, where the message used to name `ca.pem`.

**Options.** Refusing such a name was simpler, but it is the usual form for a company's authority. rcgen has no way to give a raw name, so the certificate is signed, its issuer field is
replaced, and it is signed again. That path serves every authority, so that the usual tests cover it. Keys in SEC1 or PKCS #1 are refused with the command that converts them, since rcgen reads them
only with another cryptography library.

**Test.** `cli/tests/commands/authorities.rs`.

**Cost.** A second signature and one or two verifications for each certificate that is made.

## An independent review

It gave `init` about 35 authorities made with OpenSSL, checked a certificate of each with `openssl verify`, and ran 13 as clusters with a gateway and the Python client. The Go client was not tried.

| Authority | Result |
| --- | --- |
| P-256, P-384, Ed25519, RSA 4096; an intermediate, alone or with its root | Accepted, and served Rust and Python |
| RSA 2048, SHA-1, no key identifier, a second authority first, text and CRLF around the PEM, constraints on IP or mail addresses only | Accepted, and OpenSSL verified it |
| P-521, Ed448, RSA 1024, RSA-PSS, explicit curve parameters, SEC1, an encrypted key, DER, a key that does not match, expired, `serverAuth` only, other DNS names or URIs only | Refused, naming the file. No file was added |
| An unknown critical extension, or only `anyExtendedKeyUsage` | Accepted, and served Rust and Python, but `openssl verify` refuses it |

`certs renew` changed no file when the key did not match, or the authority had expired or forbade the names. `up --tls` refuses a folder that holds an authority, so each cluster got its own afterwards, from `gridlog certs`.

## What the review left open

In the first three, the command exited 0 and nodes and Rust clients worked, since rustls trusts every certificate in `ca.pem` as it is. The Python client failed its handshake with `CERTIFICATE_VERIFY_FAILED`.
`tls/chain.rs` now follows the path that its library does: the first authority of the right name and key, and then each issuer up to the root.

| Case | Now |
| --- | --- |
| An authority with two days left signed certificates that were "good for 365 days", and `gridlog health` said that all was well | A certificate ends with the first authority on its path to expire, and the command warns. Nodes report that date, and `authority_expiring` comes 30 days before |
| An expired copy of the authority, with the same name and key, came first in `ca.pem` | Refused, with the advice to remove it |
| `ca.pem` held an intermediate, and a root that permits only other DNS names | Refused, since each certificate is verified up to the root. So is an expired root |
| `--days 4000000` reported that many days, and gave 20 years | The command reports the days that it gave |

Ending certificates with their authority has a price: nodes now stop accepting each other on that day, where only Python did before. Leaving them valid would have kept trusting an authority past
the date that its owner chose.
