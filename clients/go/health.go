package gridlog

// Health checks run in the background under their own deadlines. A caller can only stop waiting for one,
// so callers that are soon cancelled cannot keep the client at a gateway that is dead.

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const (
	// A check gets firstPatience, or twice as long as the last if that ran out of time, up to this.
	longestCheck = 8 * firstPatience
	// A probe ends before the callers that wait for a silent gateway's check move on.
	probeTimeout = firstPatience / 2
)

// A gateway from before release 0.2.0 does not know this service. It would skip the guards and the
// other fields that it does not know, so it must be sent nothing.
var healthRequest = &health.HealthCheckRequest{Service: "gridlog.v1.Streams"}

// A healthCheck is shared by all the calls that need one. Its outcome is set before done is closed.
type healthCheck struct {
	done chan struct{}
	code Code
	why  error
}

// check asks a gateway that is new, or has failed, whether it serves and for which cluster.
func (g *gateway) check(ctx context.Context, deadline time.Time) (Code, error) {
	if g.answering.Load() {
		return "", nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	it := g.startCheck(context.WithoutCancel(ctx))
	select {
	case <-it.done:
		return it.code, it.why
	case <-ctx.Done():
		return ErrUnavailable, fmt.Errorf("%s has not answered a health check", g.address)
	}
}

func (g *gateway) startCheck(ctx context.Context) *healthCheck {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.checking != nil {
		return g.checking
	}
	it, timeout := &healthCheck{done: make(chan struct{})}, max(g.checkTimeout, firstPatience)
	g.checking, g.checkTimeout = it, 0
	go func() {
		defer close(it.done)
		deadline := time.Now().Add(timeout)
		it.code, it.why = g.runCheck(ctx, deadline)
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.checking = nil; !time.Now().Before(deadline) {
			g.checkTimeout = min(2*timeout, longestCheck)
		}
	}()
	return it
}

func (g *gateway) runCheck(ctx context.Context, deadline time.Time) (Code, error) {
	a := beginAttempt(ctx, deadline)
	defer a.end()
	l := g.borrow()
	defer g.giveBack(l)
	report, err := health.NewHealthClient(l).Check(a, healthRequest, a.options[:]...)
	isServing, id := report.GetStatus() == health.HealthCheckResponse_SERVING, clusterIn(a.header)
	switch {
	case status.Code(err) == codes.NotFound:
		return ErrOtherCluster, fmt.Errorf("%s is older than release 0.2.0, and would ignore guards and data: upgrade it", g.address)
	case err != nil && !a.wasSent.Load():
		return l.notSent(err)
	case err != nil:
		// The network may have forgotten the connection, and the kernel takes minutes to notice.
		if status.Code(err) == codes.DeadlineExceeded {
			g.replace(l)
		}
		return ErrUnavailable, fmt.Errorf("%s: %w", g.address, err)
	case (isServing || g.cluster.id.Load() != nil) && !g.cluster.isOwn(id):
		return ErrOtherCluster, g.servesOther(id)
	case !isServing:
		g.cluster.refusals.Add(1)
		// A new connection to the same address may lead to another gateway.
		if time.Since(l.madeAt) > longestPause/2 {
			g.replace(l)
		}
		return ErrUnavailable, fmt.Errorf("%s is stopping, or cut off from the cluster", g.address)
	}
	g.answering.Store(true)
	return "", nil
}

// probe is a health check that changes nothing. It is only a guide to which gateway to try.
func (g *gateway) probe() (isServing, isSilent bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	l := g.borrow()
	defer g.giveBack(l)
	report, err := health.NewHealthClient(l).Check(ctx, healthRequest)
	return report.GetStatus() == health.HealthCheckResponse_SERVING, status.Code(err) == codes.DeadlineExceeded
}

// nextServing probes all the other gateways at once, and returns the first later turn whose gateway serves.
// Taking the quickest instead could keep the client at those that pass a check and fail every call.
func (c *Client) nextServing(turn uint64) (next uint64, isFound bool) {
	reports := make([]chan bool, len(c.gateways)-1)
	for index := range reports {
		reports[index] = make(chan bool, 1)
		go func() {
			isServing, _ := c.gateway(turn + 1 + uint64(index)).probe()
			reports[index] <- isServing
		}()
	}
	for index, isServing := range reports {
		if <-isServing {
			return turn + 1 + uint64(index), true
		}
	}
	return 0, false
}

// passOverSilent follows the turn of a silent gateway, whose neighbours in the list may be silent too.
func (c *Client) passOverSilent(turn uint64) {
	if next, isFound := c.nextServing(turn); isFound {
		c.turn.CompareAndSwap(turn+1, next)
	}
}

// untilFrozen is for an attempt that may rightly take long. Its context ends once the gateway of that turn
// is silent while another serves.
func (c *Client) untilFrozen(ctx context.Context, turn uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for len(c.gateways) > 1 && sleep(ctx, firstPatience) {
			if _, isSilent := c.gateway(turn).probe(); isSilent {
				if _, isFound := c.nextServing(turn); isFound {
					cancel()
				}
			}
		}
	}()
	return ctx, cancel
}
