package gridlog

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/metadata"
)

const (
	clusterHeader = "gridlog-cluster"
	logHeader     = "gridlog-log"
)

// A cluster is the one that a client talks to, through any of its gateways.
type cluster struct {
	// id is set once, and before any call but a health check is sent.
	id atomic.Pointer[string]
	// log is that of the first answer. A log that begins again has the same cluster ID, and no data.
	log atomic.Pointer[string]
	// refusals counts how often a gateway of this cluster has said why it could not serve.
	refusals atomic.Uint64
	anchors  anchors
}

// isOwn takes the first cluster that it is asked about for its own, unless it was given one.
func (c *cluster) isOwn(id string) bool {
	if id == "" {
		return false
	}
	if c.id.Load() == nil {
		c.id.CompareAndSwap(nil, new(id))
	}
	return *c.id.Load() == id
}

// naming returns a context whose calls a gateway of any other cluster refuses.
func (c *cluster) naming(ctx context.Context) context.Context {
	if log := c.logName(); log != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, logHeader, log)
	}
	return metadata.AppendToOutgoingContext(ctx, clusterHeader, *c.id.Load())
}

// logName is empty until there has been an answer.
func (c *cluster) logName() string {
	if log := c.log.Load(); log != nil {
		return *log
	}
	return ""
}

// noteLog takes the log that a response names for its own, unless it has one.
func (c *cluster) noteLog(header, trailer metadata.MD) {
	if logs := append(header.Get(logHeader), trailer.Get(logHeader)...); len(logs) > 0 && c.log.Load() == nil {
		c.log.CompareAndSwap(nil, &logs[0])
	}
}

func clusterIn(header metadata.MD) string {
	if ids := header.Get(clusterHeader); len(ids) > 0 {
		return ids[0]
	}
	return ""
}
