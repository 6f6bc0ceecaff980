package gridlog_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"gridlog"
)

func TestARevokedGatewayGetsNoConnection(t *testing.T) {
	c := start(t)
	certs, own := filepath.Join(c.dir, "certs"), t.TempDir()
	// Only the client has the list, as if a thief ran the gateway.
	authorities, authorityFile := must(os.ReadFile(filepath.Join(certs, "ca.pem")))(t), filepath.Join(own, "ca.pem")
	check(t, os.WriteFile(authorityFile, authorities, 0o600))
	security := must(gridlog.LoadTLS(authorityFile, filepath.Join(certs, "shop.pem")))(t)
	isRefused := func() bool {
		conn, err := tls.Dial("tcp", c.addresses[0], security)
		if err == nil {
			conn.Close()
			return false
		}
		equal(t, strings.Contains(err.Error(), "has been revoked"), true)
		return true
	}

	c.run("certs", "--dir", own, "revoke", "--force", "another")
	equal(t, isRefused(), false)
	c.run("certs", "--dir", own, "revoke", "--force", "gateway")
	equal(t, isRefused(), true)
	check(t, os.WriteFile(authorityFile, authorities, 0o600))
	equal(t, isRefused(), true)
}

// withOwnList returns a client, and a function that revokes the gateways in that client's ca.pem alone.
func withOwnList(t *testing.T, c *cluster) (*gridlog.Client, func()) {
	certs, own := filepath.Join(c.dir, "certs"), t.TempDir()
	authorityFile := filepath.Join(own, "ca.pem")
	check(t, os.WriteFile(authorityFile, must(os.ReadFile(filepath.Join(certs, "ca.pem")))(t), 0o600))
	security := must(gridlog.LoadTLS(authorityFile, filepath.Join(certs, "shop.pem")))(t)
	files := c.clientWith(gridlog.Config{Gateways: c.addresses[:1], TLS: security, Timeout: time.Second})
	return files, func() { c.run("certs", "--dir", own, "revoke", "--force", "gateway") }
}

func TestAGatewayThatIsRevokedLosesItsOpenConnectionAndItsWatches(t *testing.T) {
	files, revoke := withOwnList(t, start(t))
	patient, cancel := context.WithTimeout(t.Context(), long)
	defer cancel()
	watch := must(files.Watch(patient, "/acme"))(t)
	must(files.Mkdir(patient, "/acme/before", none))(t)

	ctx, stop := context.WithCancel(t.Context())
	defer time.AfterFunc(long, stop).Stop()
	var isRevoked bool
	for !isRevoked {
		for _, err := range watch.Changes(ctx) {
			check(t, ctx.Err())
			if err == nil {
				revoke()
			} else {
				isRevoked = errors.Is(err, gridlog.ErrUnavailable) && strings.Contains(err.Error(), "has been revoked")
			}
		}
	}
	_, err := files.Mkdir(t.Context(), "/acme/after", none)
	equal(t, errors.Is(err, gridlog.ErrUnavailable), true)
}

// trusts says whether a client with this configuration would accept the server at address.
func trusts(t *testing.T, security *tls.Config, address string) bool {
	raw := must(net.Dial("tcp", address))(t)
	defer raw.Close()
	conn, _, err := gridlog.CredentialsOf(security).ClientHandshake(t.Context(), security.ServerName, raw)
	if err != nil {
		equal(t, strings.Contains(err.Error(), "x509:"), true)
		return false
	}
	defer conn.Close()
	// A gateway speaks first, and any ticket for resuming the session comes before that.
	must(conn.Read(make([]byte, 1)))(t)
	return true
}

func TestAClientFollowsAReplacementOfTheAuthority(t *testing.T) {
	c := start(t)
	certs, other := filepath.Join(c.dir, "certs"), t.TempDir()
	c.run("certs", "--dir", other, "gateway")
	theirs, unrelated := must(os.ReadFile(filepath.Join(certs, "ca.pem")))(t), must(os.ReadFile(filepath.Join(other, "ca.pem")))(t)
	authorityFile := filepath.Join(other, "ca.pem")
	security := must(gridlog.LoadTLS(authorityFile, filepath.Join(certs, "shop.pem")))(t).Clone()
	trustsWith := func(address string, authorities []byte) bool {
		check(t, os.WriteFile(authorityFile, authorities, 0o600))
		return trusts(t, security, address)
	}

	gateway := c.addresses[0]
	equal(t, trustsWith(gateway, unrelated), false)
	equal(t, trustsWith(gateway, slices.Concat(unrelated, theirs)), true)
	equal(t, trustsWith(gateway, []byte("damaged")), true)
	equal(t, trustsWith(gateway, unrelated), false)
	// A node's certificate is of the same authority, and has another name.
	node := regexp.MustCompile(`(?m)^address = "(.+)"`).FindStringSubmatch(c.config())[1]
	equal(t, trustsWith(node, theirs), false)

	// A gateway of the removed authority cannot get back in by resuming its session.
	identity := filepath.Join(other, "gateway.pem")
	own := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(identity, identity))(t)}, NextProtos: []string{"h2"}}
	resuming := must(tls.Listen("tcp", "127.0.0.1:0", own))(t)
	defer resuming.Close()
	go func() {
		for conn, err := resuming.Accept(); err == nil; conn, err = resuming.Accept() {
			conn.Write([]byte{0})
			conn.Close()
		}
	}()
	security.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	equal(t, trustsWith(resuming.Addr().String(), unrelated), true)
	equal(t, trustsWith(resuming.Addr().String(), theirs), false)
}

func TestAProgramMayChangeTheConfigurationThatItHasLoaded(t *testing.T) {
	c := start(t)
	certs, other := filepath.Join(c.dir, "certs"), t.TempDir()
	c.run("certs", "--dir", other, "gateway")
	trustsAfter := func(authorities string, change func(*tls.Config)) bool {
		security := must(gridlog.LoadTLS(filepath.Join(authorities, "ca.pem"), filepath.Join(certs, "shop.pem")))(t)
		change(security)
		return trusts(t, security, c.addresses[0])
	}
	theirs := must(os.ReadFile(filepath.Join(certs, "ca.pem")))(t)
	ownCheck := func([][]byte, [][]*x509.Certificate) error { return nil }

	equal(t, trustsAfter(other, func(it *tls.Config) { it.VerifyPeerCertificate = ownCheck }), false)
	equal(t, trustsAfter(certs, func(it *tls.Config) { it.RootCAs = x509.NewCertPool() }), false)
	equal(t, trustsAfter(certs, func(it *tls.Config) { it.ServerName = "another.gridlog" }), false)
	equal(t, trustsAfter(other, func(it *tls.Config) { it.RootCAs.AppendCertsFromPEM(theirs) }), true)
}

func TestCertificateFilesThatAreCutShortAreIgnored(t *testing.T) {
	c := start(t)
	own := t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Join(c.dir, "certs"))))
	authority, identity := filepath.Join(own, "ca.pem"), filepath.Join(own, "shop.pem")
	security := must(gridlog.LoadTLS(authority, identity))(t)
	check(t, os.Truncate(authority, 100))
	check(t, os.Truncate(identity, 100))
	must(c.clientWith(gridlog.Config{Gateways: c.addresses, TLS: security, Timeout: long}).Stat(t.Context(), "/acme"))(t)
}

func TestAnAuthorityThatIsCommentedOutLosesItsOpenConnections(t *testing.T) {
	c, other := start(t), start(t)
	own := t.TempDir()
	check(t, os.CopyFS(own, os.DirFS(filepath.Join(c.dir, "certs"))))
	authority := filepath.Join(own, "ca.pem")
	security := must(gridlog.LoadTLS(authority, filepath.Join(own, "shop.pem")))(t)
	files := c.clientWith(gridlog.Config{Gateways: c.addresses, TLS: security, Timeout: time.Second})
	eventually(t, func() bool { return failure(files.Stat(t.Context(), "/acme")) == nil })

	commented := "# " + strings.ReplaceAll(string(must(os.ReadFile(authority))(t)), "\n", "\n# ") + "\n"
	replacement := must(os.ReadFile(filepath.Join(other.dir, "certs", "ca.pem")))(t)
	check(t, os.WriteFile(authority, append([]byte(commented), replacement...), 0o600))
	eventually(t, func() bool {
		err := failure(files.Stat(t.Context(), "/acme"))
		return err != nil && strings.Contains(err.Error(), "unknown authority")
	})
}
