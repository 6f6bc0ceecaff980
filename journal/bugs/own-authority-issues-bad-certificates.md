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
