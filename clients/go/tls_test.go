package gridlog_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
