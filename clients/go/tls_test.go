package gridlog_test

import (
	"context"
	"crypto/tls"
	"errors"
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

func TestAClientFollowsAReplacementOfTheAuthority(t *testing.T) {
	c := start(t)
	certs, other := filepath.Join(c.dir, "certs"), t.TempDir()
	c.run("certs", "--dir", other, "gateway")
	theirs, unrelated := must(os.ReadFile(filepath.Join(certs, "ca.pem")))(t), must(os.ReadFile(filepath.Join(other, "ca.pem")))(t)
	authorityFile := filepath.Join(other, "ca.pem")
	security := must(gridlog.LoadTLS(authorityFile, filepath.Join(certs, "shop.pem")))(t)
	trusts := func(address string, authorities []byte) bool {
		check(t, os.WriteFile(authorityFile, authorities, 0o600))
		conn, err := tls.Dial("tcp", address, security)
		if err == nil {
			conn.Close()
		}
		equal(t, err == nil || strings.Contains(err.Error(), "x509:"), true)
		return err == nil
	}

	gateway := c.addresses[0]
	equal(t, trusts(gateway, unrelated), false)
	equal(t, trusts(gateway, slices.Concat(unrelated, theirs)), true)
	equal(t, trusts(gateway, []byte("damaged")), true)
	// A node's certificate is of the same authority, and has another name.
	node := regexp.MustCompile(`(?m)^address = "(.+)"`).FindStringSubmatch(c.config())[1]
	equal(t, trusts(node, theirs), false)
	equal(t, trusts(gateway, unrelated), false)
}
