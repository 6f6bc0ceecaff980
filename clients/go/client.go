// Package gridlog is a client of the gridlog file-metadata service, by way of its gateways.
//
// Every call is retried over all the gateways until its context ends, and a write runs at most
// once however often it is sent. See [MayHaveHappened] for what a failure means.
package gridlog

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
)

// A page of 1,000 long names fits many times over.
const maxAnswerBytes = 64 << 20

// Config says where the gateways are, and how to call them.
type Config struct {
	// Gateways holds the HOST:PORT of one or more.
	Gateways []string
	// Cluster is the cluster's ID, as cluster.toml has it. Without it, the client stays for good with
	// the cluster of the first gateway that serves it.
	Cluster string
	// TLS is nil for a cluster without it. See [LoadTLS]. Its VerifyConnection is called again each
	// second for every open connection, and an error closes that connection.
	TLS *tls.Config
	// Timeout limits a call whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// DialOptions are added to the client's own. An interceptor must pass on the context that it is
	// given, or one derived from it: that is how the client knows whether a write was sent.
	// Interceptors see every call. A stats handler sees only the stream that a busy client's calls share.
	DialOptions []grpc.DialOption
}

// A Client is safe for concurrent use. Calls in flight together may take effect in any order.
type Client struct {
	gateways []*gateway
	cluster  cluster
	// turn, modulo their number, is the gateway in use.
	turn     atomic.Uint64
	timeout  time.Duration
	sessions sessions
	leased   leased
}

// New makes a client. It connects when it is first used.
func New(config Config) (*Client, error) {
	if len(config.Gateways) == 0 {
		return nil, errors.New("gridlog: give the address of at least one gateway")
	}
	security := insecure.NewCredentials()
	if config.TLS != nil {
		security = credentialsOf(config.TLS)
	}
	redial := backoff.DefaultConfig
	redial.BaseDelay, redial.MaxDelay = shortestPause, longestPause
	options := append([]grpc.DialOption{
		grpc.WithTransportCredentials(security),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: 5 * time.Second}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswerBytes)),
		grpc.WithStatsHandler(sendTracker{}),
		// gRPC would wait for a TXT record before it dialled, even for a name in the hosts file.
		grpc.WithDisableServiceConfig(),
	}, config.DialOptions...)

	c := &Client{timeout: cmp.Or(config.Timeout, 10*time.Second)}
	c.sessions = sessions{opening: make(chan struct{}, 1), unsettled: map[*session]bool{}}
	c.leased = leased{leases: map[*Lease]bool{}, byToken: map[uint64]*Lease{}, changes: map[*change]bool{}}
	if config.Cluster != "" {
		number, err := strconv.ParseUint(config.Cluster, 16, 64)
		if err != nil {
			return nil, errors.New("gridlog: give Cluster as cluster.toml has it: up to 16 hexadecimal digits")
		}
		id := fmt.Sprintf("%016x", number)
		c.cluster.id.Store(&id)
	}
	for _, address := range config.Gateways {
		g, err := dial(address, options, len(config.DialOptions) == 0, &c.cluster)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("gridlog: %s: %w", address, err), c.Close())
		}
		c.gateways = append(c.gateways, g)
	}
	return c, nil
}

// Close ends its session, waiting at most a second for that, and then its connections. Leases that
// have not been released run out.
func (c *Client) Close() (err error) {
	c.closeSession()
	for _, g := range c.gateways {
		err = errors.Join(err, g.close())
	}
	return err
}
