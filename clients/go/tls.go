package gridlog

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"google.golang.org/grpc/credentials"
)

// How often an open connection is verified again.
const verifyingPeriod = time.Second

// LoadTLS reads the ca.pem and NAME.pem that `gridlog certs` makes. A [Client] reads both afresh for
// each connection, so they can be renewed in place. If you change RootCAs, it keeps to yours. A gateway
// whose name the first file revokes gets no connection, and a [Client] closes those that it has.
func LoadTLS(authorityFile, identityFile string) (*tls.Config, error) {
	authorities, err := readAuthorityFile(authorityFile)
	if err != nil {
		return nil, err
	}
	roots, err := authorities.roots()
	if err != nil {
		return nil, fmt.Errorf("gridlog: %s: %w", authorityFile, err)
	}
	first, err := loadIdentity(identityFile)
	if err != nil {
		return nil, err
	}
	var lastSound atomic.Pointer[tls.Certificate]
	lastSound.Store(first)
	identity := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if certificate, err := loadIdentity(identityFile); err == nil {
			lastSound.Store(certificate)
		}
		return lastSound.Load(), nil
	}
	revoked := &revokedNames{file: authorityFile}
	revoked.learn(authorities)
	noteSource(roots, authorityFile)
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		ServerName:           "gateway.gridlog",
		RootCAs:              roots,
		GetClientCertificate: identity,
		VerifyConnection:     revoked.check,
	}, nil
}

// sources has a *rootSource for a weak pointer to each pool that LoadTLS has made. A tls.Config has
// no callback for its roots, and a check of our own would be lost if a program set the same field.
var sources sync.Map

// A rootSource is the ca.pem that a pool was read from.
type rootSource struct {
	file string
	// What the file had at first, and the last time that it was sound.
	first  *x509.CertPool
	latest atomic.Pointer[x509.CertPool]
}

func noteSource(roots *x509.CertPool, file string) {
	source := &rootSource{file: file, first: roots.Clone()}
	source.latest.Store(source.first)
	key := weak.Make(roots)
	sources.Store(key, source)
	runtime.AddCleanup(roots, func(key weak.Pointer[x509.CertPool]) { sources.Delete(key) }, key)
}

// renewed is what the file of these roots has now. Roots that a program has made or changed stay.
func renewed(roots *x509.CertPool) *x509.CertPool {
	found, _ := sources.Load(weak.Make(roots))
	source, isLoaded := found.(*rootSource)
	if !isLoaded || !roots.Equal(source.first) {
		return roots
	}
	if authorities, err := readAuthorityFile(source.file); err == nil {
		if pool, err := authorities.roots(); err == nil {
			source.latest.Store(pool)
		}
	}
	return source.latest.Load()
}

// revokedNames only grows, so an old or damaged ca.pem lets no gateway back in.
type revokedNames struct {
	file  string
	names sync.Map
}

func (r *revokedNames) learn(authorities authorityFile) {
	for _, name := range authorities.revoked() {
		r.names.Store(name, true)
	}
}

// check is called once the gateway's certificate has been verified.
func (r *revokedNames) check(state tls.ConnectionState) error {
	if authorities, err := readAuthorityFile(r.file); err == nil {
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

// reverifying gives each connection the present roots, and closes it once it would no longer be accepted.
type reverifying struct {
	credentials.TransportCredentials
	config *tls.Config
}

func credentialsOf(config *tls.Config) credentials.TransportCredentials {
	return reverifying{credentials.NewTLS(config), config.Clone()}
}

func (r reverifying) Clone() credentials.TransportCredentials {
	return credentialsOf(r.config)
}

func (r reverifying) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	var chains [][]*x509.Certificate
	config := verifyingItself(r.config, authority, &chains)
	conn, info, err := credentials.NewTLS(config).ClientHandshake(ctx, authority, raw)
	if err != nil {
		return conn, info, err
	}
	state := info.(credentials.TLSInfo).State
	state.VerifiedChains = chains
	open, end := context.WithCancel(context.Background())
	go func() {
		for sleep(open, verifyingPeriod) {
			if r.verifyAgain(state) != nil {
				// Closing conn would first wait to say goodbye to a peer that need not listen.
				raw.Close()
				return
			}
		}
	}()
	return endingConn{conn, end}, info, nil
}

// verifyingItself makes the checks of crypto/tls, and calls the same callbacks, but with [verifyChain].
// It stores the result in chains.
func verifyingItself(config *tls.Config, authority string, chains *[][]*x509.Certificate) *tls.Config {
	if config.InsecureSkipVerify {
		return config
	}
	host, _, _ := net.SplitHostPort(authority)
	own := config.Clone()
	own.InsecureSkipVerify, own.VerifyPeerCertificate = true, nil
	own.VerifyConnection = func(state tls.ConnectionState) (err error) {
		options := x509.VerifyOptions{Roots: renewed(config.RootCAs), DNSName: cmp.Or(config.ServerName, host, authority)}
		if config.Time != nil {
			options.CurrentTime = config.Time()
		}
		if state.VerifiedChains, err = verifyChain(state.PeerCertificates, options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if config.VerifyPeerCertificate != nil {
			var raw [][]byte
			for _, it := range state.PeerCertificates {
				raw = append(raw, it.Raw)
			}
			err = config.VerifyPeerCertificate(raw, state.VerifiedChains)
		}
		if err == nil && config.VerifyConnection != nil {
			err = config.VerifyConnection(state)
		}
		*chains = state.VerifiedChains
		return err
	}
	return own
}

// verifyChain leaves out the URIs that name a holder. They have no host, so crypto/x509 would refuse
// them under an authority with any name constraint, even one on other kinds of name.
func verifyChain(chain []*x509.Certificate, options x509.VerifyOptions) ([][]*x509.Certificate, error) {
	leaf := *chain[0]
	leaf.URIs = slices.DeleteFunc(slices.Clone(leaf.URIs), func(it *url.URL) bool { return it.Scheme == "gridlog" })
	options.Intermediates = x509.NewCertPool()
	for _, it := range chain[1:] {
		options.Intermediates.AddCert(it)
	}
	return leaf.Verify(options)
}

func (r reverifying) verifyAgain(state tls.ConnectionState) error {
	if roots := renewed(r.config.RootCAs); !r.config.InsecureSkipVerify && roots != r.config.RootCAs {
		if _, err := verifyChain(state.PeerCertificates, x509.VerifyOptions{Roots: roots}); err != nil {
			return err
		}
	}
	if r.config.VerifyConnection == nil {
		return nil
	}
	return r.config.VerifyConnection(state)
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
