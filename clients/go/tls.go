package gridlog

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

const (
	// Every gateway answers to this name, whatever its address.
	gatewayName = "gateway.gridlog"
	// How often an open connection is verified again.
	verifyingPeriod = time.Second
)

// LoadTLS reads the ca.pem and NAME.pem that `gridlog certs` makes. Both are read afresh for each
// connection, so they can be renewed in place. A gateway whose name the first revokes gets no
// connection, and a [Client] closes those that it has.
func LoadTLS(authorityFile, identityFile string) (*tls.Config, error) {
	authorities, err := os.ReadFile(authorityFile)
	if err != nil {
		return nil, err
	}
	roots := &trustedRoots{file: authorityFile}
	if !roots.learn(authorities) {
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
		ServerName:           gatewayName,
		GetClientCertificate: identity,
		// The built-in check takes only fixed roots, so VerifyPeerCertificate makes the same one.
		InsecureSkipVerify:    true,
		VerifyPeerCertificate: roots.verify,
		VerifyConnection:      revoked.check,
	}, nil
}

// trustedRoots are the authorities in ca.pem, as of the last time that it held any.
type trustedRoots struct {
	file string
	pool atomic.Pointer[x509.CertPool]
}

func (r *trustedRoots) learn(authorities []byte) bool {
	pool := x509.NewCertPool()
	isUsable := pool.AppendCertsFromPEM(authorities)
	if isUsable {
		r.pool.Store(pool)
	}
	return isUsable
}

// verify accepts only a gateway's certificate, from one of the authorities.
func (r *trustedRoots) verify(encoded [][]byte, _ [][]*x509.Certificate) error {
	if authorities, err := os.ReadFile(r.file); err == nil {
		r.learn(authorities)
	}
	chain, err := x509.ParseCertificates(slices.Concat(encoded...))
	if err != nil {
		return err
	}
	if len(chain) == 0 {
		return errors.New("gridlog: the gateway has shown no certificate")
	}
	options := x509.VerifyOptions{DNSName: gatewayName, Roots: r.pool.Load(), Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = chain[0].Verify(options)
	return err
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

// reverifying closes a connection once it no longer passes the check that it passed at its start.
type reverifying struct {
	credentials.TransportCredentials
	verify func(tls.ConnectionState) error
}

func credentialsOf(config *tls.Config) credentials.TransportCredentials {
	if config.VerifyConnection == nil {
		return credentials.NewTLS(config)
	}
	return reverifying{credentials.NewTLS(config), config.VerifyConnection}
}

func (r reverifying) Clone() credentials.TransportCredentials {
	return reverifying{r.TransportCredentials.Clone(), r.verify}
}

func (r reverifying) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := r.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	open, end := context.WithCancel(context.Background())
	go func() {
		for sleep(open, verifyingPeriod) {
			if r.verify(info.(credentials.TLSInfo).State) != nil {
				// Closing conn would first wait to say goodbye to a peer that need not listen.
				raw.Close()
				return
			}
		}
	}()
	return endingConn{conn, end}, info, nil
}

// An endingConn calls end when it is closed.
type endingConn struct {
	net.Conn
	end func()
}

func (c endingConn) Close() error {
	c.end()
	return c.Conn.Close()
}
