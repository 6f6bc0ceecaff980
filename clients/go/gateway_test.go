package gridlog_test

import (
	"context"
	"errors"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"gridlog"
)

// eventuallyRefused allows for a busy machine, where the time may be up before a gateway has answered.
func eventuallyRefused(t *testing.T, call func(context.Context) error) {
	t.Helper()
	eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := call(ctx)
		if errors.Is(err, gridlog.ErrUnavailable) || errors.Is(err, gridlog.ErrUnknown) {
			return false
		}
		fails(t, err, gridlog.ErrOtherCluster)
		return true
	})
}

func TestAnotherClustersGatewayAtTheSameAddressIsSentNothing(t *testing.T) {
	own, other := startWithoutTLS(t, "", "--plain"), startWithoutTLS(t, "", "--plain")
	config := gridlog.Config{Gateways: own.addresses, Timeout: long}
	writer, reader := own.clientWith(config), own.clientWith(config)
	must(writer.Create(t.Context(), file, none))(t)
	must(reader.Stat(t.Context(), file))(t)

	// gRPC dials again by itself, so the next call of each comes with no health check before it.
	check(t, own.gateways[0].Kill())
	must(own.gateways[0].Wait())(t)
	other.spawn("gateway", "--listen", own.addresses[0])
	eventuallyRefused(t, func(ctx context.Context) error { return failure(reader.Stat(ctx, file)) })
	eventuallyRefused(t, func(ctx context.Context) error { return failure(reader.Watch(ctx, file)) })
	eventuallyRefused(t, func(ctx context.Context) error { return failure(writer.Create(ctx, "/acme/astray", none)) })
	equal(t, strings.Contains(string(other.run("ls", "/acme")), "astray"), false)
}

func TestAClientPassesOverAnotherClustersGatewayEvenIfThatAnswersFirst(t *testing.T) {
	own, other := startWithoutTLS(t, "", "--plain"), startWithoutTLS(t, "", "--plain")
	id := regexp.MustCompile(`(?m)^cluster = "(.*)"`).FindStringSubmatch(own.config())[1]
	config := gridlog.Config{Gateways: append(other.addresses, own.addresses...), Cluster: id, Timeout: long}
	must(own.clientWith(config).Create(t.Context(), file, none))(t)
	own.run("stat", file)

	config.Cluster = "production"
	equal(t, failure(gridlog.New(config)) != nil, true)
}

// A forgettable connection drops all that it is sent once the network has forgotten it.
type forgettable struct {
	net.Conn
	isForgotten func() bool
}

func (c forgettable) Write(bytes []byte) (int, error) {
	if c.isForgotten() {
		return len(bytes), nil
	}
	return c.Conn.Write(bytes)
}

func TestAConnectionThatTheNetworkHasForgottenIsReplaced(t *testing.T) {
	var era atomic.Int64
	dialer := grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		began := era.Load()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return forgettable{conn, func() bool { return era.Load() != began }}, err
	})
	c := startWithoutTLS(t, "", "--plain")
	// The gateway would close the connection after 40 s, which a real network would not let through.
	files := c.clientWith(gridlog.Config{Gateways: c.addresses, Timeout: long / 2, DialOptions: []grpc.DialOption{dialer}})
	must(files.Create(t.Context(), file, none))(t)
	era.Add(1)
	equal(t, must(files.SetAttr(t.Context(), file, none, always))(t), 2)
}
