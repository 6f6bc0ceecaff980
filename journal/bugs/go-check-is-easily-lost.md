# The Go client's check of a gateway was easily lost

**How it showed.** An independent review attacked the first fix of [go-client-keeps-its-first-authority](go-client-keeps-its-first-authority.md), which was never released. It changed the result of `LoadTLS` as programs do.

- With a `VerifyPeerCertificate` of its own, which in Go only adds a check, a program accepted a gateway of any authority.
- With a `ClientSessionCache`, it accepted a gateway of a removed authority that resumed an earlier TLS session.
- Its own `RootCAs` and `ServerName` were ignored.

**Cause.** That fix set `InsecureSkipVerify`, and checked the certificate in `VerifyPeerCertificate`. A program can overwrite that field, and Go does not call it when a session is resumed.

**Fix.** The built-in check is on again. `LoadTLS` notes which file its pool of roots came from, and the client gives each connection a copy of the configuration with what that file has now.

**Tests.** `TestAProgramMayChangeTheConfigurationThatItHasLoaded`, and the last part of `TestAClientFollowsAReplacementOfTheAuthority`.

**Cost.** None beyond that of the first fix.
