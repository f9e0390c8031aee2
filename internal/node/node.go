package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tovana/tollway/internal/api/admin"
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/control"
	"github.com/tovana/tollway/internal/journal"
	"github.com/tovana/tollway/internal/rpc"
)

type node struct {
	Config
	Environment
	registry *prometheus.Registry
	endpoint *rpc.Endpoint
	journals *journal.Client
	member   *control.Member
	isReady  atomic.Bool
}

// Serve runs a node until ctx ends, then hands over its shards and returns.
func Serve(ctx context.Context, config Config, environment Environment) (err error) {
	if err := config.validate(); err != nil {
		return err
	}
	n := &node{Config: config, Environment: environment, registry: prometheus.NewRegistry()}
	// A directory of another format version is refused before the catalog voter writes to it.
	stored, err := readIdentity(n.FS)
	if errors.Is(err, errDamagedIdentity) {
		n.Logger.Error("the owner of the data directory is unknown; this node claims it", "error", err)
	} else if err != nil {
		return err
	}
	if n.Secrets != nil {
		n.PeerNetwork = rpc.TLS{Config: n.Secrets.NewPeerConfig(n.Logger), Network: n.PeerNetwork}
		n.registerExpiryMetric()
		watchCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		go n.Secrets.Watch(watchCtx, n.Logger)
	}
	frontend, err := n.startFrontend()
	if err != nil {
		return err
	}
	defer frontend.close()
	n.endpoint = rpc.NewEndpoint(n.PeerNetwork, n.PeerAddress, n.Logger)
	n.endpoint.Interceptor = n.Interceptor
	defer func() { err = errors.Join(err, n.endpoint.Close()) }()
	if err := n.endpoint.Listen(); err != nil {
		return err
	}
	feed := control.NewFeed()
	n.journals = journal.NewClient(n.endpoint, feed)
	n.member, err = control.StartMember(control.Config{
		Endpoint: n.endpoint, FS: n.FS, Feed: feed, Journals: n.journals, Seeds: n.Seeds, GroupCount: n.GroupCount,
		Durations: n.getDurations(), Now: n.Now, Logger: n.Logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.member.Close()) }()
	admin.Register(frontend.mux, n.member)
	self, err := n.join(ctx, stored)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	return n.serveData(ctx, self, frontend)
}

// join obtains an incarnation, after checking that the data directory belongs to this node of this cluster.
func (n *node) join(ctx context.Context, stored identity) (self catalog.Replica, err error) {
	if n.ID != 0 && stored.NodeID != 0 && n.ID != stored.NodeID {
		return self, fmt.Errorf("data directory belongs to node %d, but node-id is %d", stored.NodeID, n.ID)
	}
	n.Logger.Info("waiting for the catalog", "seeds", n.Seeds, "tls", n.Secrets != nil)
	generation, err := n.member.WaitForNumber(ctx, 1)
	if err != nil {
		return self, err
	}
	settings := generation.Settings
	if stored.ClusterID != "" && stored.ClusterID != settings.ClusterID {
		return self, fmt.Errorf("data directory belongs to cluster %s, but the seeds are in cluster %s", stored.ClusterID, settings.ClusterID)
	}
	if settings.GroupCount != n.GroupCount {
		return self, fmt.Errorf("groups is %d, but the cluster was created with %d", n.GroupCount, settings.GroupCount)
	}
	// A new disk is claimed before the join, so that no shard is placed on a node that waits for its disk to work.
	id := cmp.Or(n.ID, stored.NodeID)
	if stored.ClusterID == "" {
		if err := n.storeIdentity(ctx, settings.ClusterID, id); err != nil {
			return self, err
		}
	}
	if err := n.waitForDisk(ctx, func() error { return journal.RecordStart(n.FS) }); err != nil {
		return self, err
	}
	self, err = n.member.Join(ctx, catalog.Join{
		ID: id, PeerAddress: n.PeerAddress, HTTPAddress: n.HTTPAddress, FailureDomain: n.FailureDomain,
	})
	if err == nil && id == 0 {
		err = n.storeIdentity(ctx, settings.ClusterID, self.Node)
	}
	return self, err
}
