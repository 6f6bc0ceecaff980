package gridlog

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"strings"
	"sync"
)

// LoadTLS reads the ca.pem and NAME.pem that `gridlog certs` makes. The second is read afresh for
// each connection, so it can be renewed in place. So are the revoked names in the first, and a
// gateway that has one of them gets no connection.
func LoadTLS(authorityFile, identityFile string) (*tls.Config, error) {
	authorities, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("gridlog: %s holds no certificate", authorityFile)
	}
	identity := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(identityFile, identityFile)
		return &certificate, err
	}
	if _, err := identity(nil); err != nil {
		return nil, err
	}
	revoked := &revokedNames{file: authorityFile}
	revoked.learn(authorities)
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		ServerName:           "gateway.gridlog",
		RootCAs:              roots,
		GetClientCertificate: identity,
		VerifyConnection:     revoked.check,
	}, nil
}

// revokedNames only grows, so an old or damaged ca.pem lets no gateway back in.
type revokedNames struct {
	file  string
	names sync.Map
}

func (r *revokedNames) learn(authorities []byte) {
	for line := range strings.Lines(string(authorities)) {
		if name, found := strings.CutPrefix(strings.TrimSpace(line), "revoked:"); found {
			r.names.Store(strings.TrimSpace(name), true)
		}
	}
}

// check is called once the gateway's certificate has been verified.
func (r *revokedNames) check(state tls.ConnectionState) error {
	if authorities, err := os.ReadFile(r.file); err == nil {
		r.learn(authorities)
	}
	for _, uri := range state.PeerCertificates[0].URIs {
		encoded, found := strings.CutPrefix(uri.String(), "gridlog:gateway:")
		if !found {
			continue
		}
		name, err := url.PathUnescape(encoded)
		if err != nil {
			return err
		}
		if _, isRevoked := r.names.Load(name); isRevoked {
			return fmt.Errorf("gridlog: the name %s has been revoked", name)
		}
	}
	return nil
}
