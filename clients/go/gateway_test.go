package gridlog_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"gridlog"
	"gridlog/pb"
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

func TestAClusterThatWasFormattedAgainIsAnotherCluster(t *testing.T) {
	c := &cluster{t: t, dir: t.TempDir()}
	up, _ := c.spawn("up", "--dir", c.dir, "--lanes", "1", "--plain")
	c.run("mkdir", "/acme")
	gateway, address := c.spawn("gateway", "--listen", "127.0.77.1:0")
	config := gridlog.Config{Gateways: []string{address}, Timeout: long}
	writer, reader := c.clientWith(config), c.clientWith(config)
	must(writer.Create(t.Context(), file, none))(t)
	must(reader.Stat(t.Context(), file))(t)

	for _, process := range []*os.Process{gateway, up} {
		check(t, process.Signal(syscall.SIGTERM))
		must(process.Wait())(t)
	}
	names := []string{"node-0", "node-1", "node-2"}
	for _, name := range names {
		check(t, os.RemoveAll(filepath.Join(c.dir, name)))
	}
	for _, name := range names {
		c.run("format", "--name", name, "--data", filepath.Join(c.dir, name))
	}
	c.spawn("up", "--dir", c.dir)
	c.run("mkdir", "/acme")
	c.spawn("gateway", "--listen", address)
	eventuallyRefused(t, func(ctx context.Context) error { return failure(reader.Stat(ctx, "/acme")) })
	eventuallyRefused(t, func(ctx context.Context) error { return failure(writer.Create(ctx, "/acme/astray", none)) })
	fails(t, failure(c.clientWith(config).Stat(t.Context(), "/acme/astray")), gridlog.ErrNotFound)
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

// An oldGateway neither names its cluster, nor reads the name in a call.
type oldGateway struct {
	pb.UnimplementedNamespaceServer
}

func (oldGateway) OpenSession(context.Context, *pb.OpenSessionRequest) (*pb.OpenSessionResponse, error) {
	return &pb.OpenSessionResponse{Client: 1, IdleMs: 60_000, Remembered: 1024}, nil
}

func (oldGateway) Create(context.Context, *pb.CreateRequest) (*pb.CreateResponse, error) {
	return &pb.CreateResponse{Id: 1}, nil
}

func (oldGateway) Stat(ctx context.Context, _ *pb.StatRequest) (*pb.StatResponse, error) {
	grpc.SetTrailer(ctx, metadata.Pairs("gridlog-error", "not_found"))
	return nil, status.Error(codes.NotFound, "not_found: there is no such name")
}

func (oldGateway) Watch(_ *pb.WatchRequest, stream pb.Namespace_WatchServer) error {
	return stream.Send(&pb.WatchResponse{})
}

func TestAGatewayThatIsTooOldToRefuseTheClientIsNotBelieved(t *testing.T) {
	own := startWithoutTLS(t, "", "--plain")
	config := gridlog.Config{Gateways: own.addresses, Timeout: long}
	writer, reader, watcher := own.clientWith(config), own.clientWith(config), own.clientWith(config)
	for _, client := range []*gridlog.Client{writer, reader, watcher} {
		must(client.Stat(t.Context(), "/acme"))(t)
	}

	// gRPC dials again by itself, so the next call of each comes with no health check before it.
	check(t, own.gateways[0].Kill())
	must(own.gateways[0].Wait())(t)
	old := grpc.NewServer()
	pb.RegisterNamespaceServer(old, oldGateway{})
	grpc_health_v1.RegisterHealthServer(old, health.NewServer())
	go old.Serve(must(net.Listen("tcp", own.addresses[0]))(t))
	t.Cleanup(old.Stop)
	eventuallyRefused(t, func(ctx context.Context) error { return failure(reader.Stat(ctx, file)) })
	eventuallyRefused(t, func(ctx context.Context) error { return failure(watcher.Watch(ctx, file)) })
	eventuallyRefused(t, func(ctx context.Context) error { return failure(writer.Create(ctx, file, none)) })
}

// A replacedGateway is of the client's cluster when a watch is opened, and too old to say by the time
// that the stream is, which is every second call.
type replacedGateway struct {
	pb.UnimplementedNamespaceServer
	calls atomic.Int64
}

var ownCluster = metadata.Pairs("gridlog-cluster", "0000000000000007")

func (g *replacedGateway) Watch(request *pb.WatchRequest, stream pb.Namespace_WatchServer) error {
	if g.calls.Add(1)%2 == 1 {
		stream.SetHeader(ownCluster)
		return stream.Send(&pb.WatchResponse{})
	}
	if request.Path == "/trimmed" {
		stream.SetTrailer(metadata.Pairs("gridlog-error", "trimmed"))
		return status.Error(codes.OutOfRange, "trimmed: those changes are gone")
	}
	return stream.Send(&pb.WatchResponse{Position: 9, Changes: []*pb.Change{{Position: 9}}})
}

func TestAWatchTakesNothingFromAStreamThatNamesNoCluster(t *testing.T) {
	for _, path := range []string{"/changed", "/trimmed"} {
		server := grpc.NewServer(grpc.UnaryInterceptor(func(
			ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
		) (any, error) {
			grpc.SetHeader(ctx, ownCluster)
			return handle(ctx, request)
		}))
		gateway := new(replacedGateway)
		pb.RegisterNamespaceServer(server, gateway)
		reports := health.NewServer()
		reports.SetServingStatus(pb.Streams_ServiceDesc.ServiceName, grpc_health_v1.HealthCheckResponse_SERVING)
		grpc_health_v1.RegisterHealthServer(server, reports)
		listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		files := must(gridlog.New(gridlog.Config{Gateways: []string{listener.Addr().String()}, Timeout: time.Second}))(t)
		t.Cleanup(func() { files.Close() })

		watch := files.Resume(path, 0)
		eventually(t, func() bool {
			for _, err := range watch.Changes(t.Context()) {
				equal(t, errors.Is(err, gridlog.ErrOtherCluster) || errors.Is(err, gridlog.ErrUnavailable), true)
			}
			return gateway.calls.Load() >= 2
		})
		equal(t, watch.Position(), 0)
	}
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
	id := must(files.Create(t.Context(), file, none))(t)
	era.Add(1)
	// A second run would fail its guard.
	must(files.SetAttr(t.Context(), file, none, gridlog.If{Version: id}))(t)
}
