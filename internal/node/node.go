package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tovana/tollway/internal/api/admin"
	"github.com/tovana/tollway/internal/api/native"
	"github.com/tovana/tollway/internal/backup"
	"github.com/tovana/tollway/internal/builder"
	"github.com/tovana/tollway/internal/catalog"
	"github.com/tovana/tollway/internal/control"
	"github.com/tovana/tollway/internal/intake"
	"github.com/tovana/tollway/internal/journal"
	"github.com/tovana/tollway/internal/query"
	"github.com/tovana/tollway/internal/rpc"
	"github.com/tovana/tollway/internal/schedule"
	"github.com/tovana/tollway/internal/segment"
	"github.com/tovana/tollway/internal/store"
)

// Shares of Config.MemoryBytes.
const (
	blockCacheShare   = 0.15
	journalIndexShare = 0.3
	buildShare        = 0.25
	responseShare     = 0.1
	// buildSliceBytes is the memory that one slice of a build can need.
	buildSliceBytes = 256 << 20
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

func (n *node) serveData(ctx context.Context, self catalog.Replica, frontend *frontend) (err error) {
	logger := n.Logger.With("node", self.Node, "incarnation", self.Incarnation)
	shards, err := journal.Open(journal.Config{FS: n.FS, Endpoint: n.endpoint, Catalog: n.member, Self: self, Logger: logger, Registerer: n.registry})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shards.Close()) }()
	pool := schedule.NewPool(n.CoreCount)
	files, err := store.Open(store.Config{
		FS: n.FS, Endpoint: n.endpoint, Catalog: n.member, Self: self, Journals: shards, Pool: pool,
		Cache: segment.NewCache(n.getMemoryShare(blockCacheShare)), Logger: logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	writer := intake.NewWriter(intake.Config{Journal: n.journals, Catalog: n.member, Self: self, Now: n.Now, Logger: logger, Registerer: n.registry})
	n.member.SetHealthSource(func() control.Health {
		status := files.GetStatus()
		return control.Health{
			IsDiskFailing: files.IsDiskFailing(), IsDiskLow: status.IsDiskLow,
			RestoredGeneration: status.RestoredGeneration, MissingCopies: status.MissingCopies,
			CopysetBytes: status.CopysetBytes, RowRates: writer.TakeRowRates(),
		}
	})
	n.registerMetrics(files)

	// Background work continues during the handover, which follows the end of ctx.
	backgroundCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	evictIndexes := query.ServeReplica(files, n.getMemoryShare(journalIndexShare))
	background.Go(func() { evictIndexes(backgroundCtx) })
	background.Go(func() { files.Run(backgroundCtx) })
	background.Go(func() {
		builder.Run(backgroundCtx, builder.Config{
			Catalog: n.member, Self: self, Journals: n.journals, Store: files, Pool: pool, Logger: logger, Registerer: n.registry,
			Concurrency: max(1, min(n.CoreCount+1, int(n.getMemoryShare(buildShare)/buildSliceBytes))),
		})
	})
	background.Go(func() { n.waitUntilReady(backgroundCtx, self, files, logger) })
	admin.Verifier{Member: n.member, Store: files, Journals: n.journals}.Register(frontend.mux)
	backup.Server{Member: n.member, Store: files, Journals: n.journals}.Register(frontend.mux)
	frontend.activate(&native.Server{
		Member: n.member, MaxResponseBytes: n.getMemoryShare(responseShare),
		Writer: writer,
		Engine: query.NewEngine(query.Config{
			Endpoint: n.endpoint, Member: n.member, Journals: n.journals, Pool: pool, Self: self.Node, CoreCount: n.CoreCount,
			IsIntakeStarved: func() bool { return writer.IsSlow() && n.CheckSaturation != nil && n.CheckSaturation() },
		}),
	})

	if _, err := n.member.WaitUntil(ctx, func(generation *catalog.Generation) bool {
		current := generation.GetNode(self.Node)
		return current.Incarnation != self.Incarnation || current.State == catalog.NodeRemoved
	}); err == nil {
		return fmt.Errorf("node %d was removed from the cluster, or another process joined with its ID", self.Node)
	}
	logger.Info("stopping")
	n.isReady.Store(false)
	if err := n.member.Leave(); err != nil {
		logger.Warn("shards were not handed over; the cluster will seal them without this node", "error", err)
	}
	frontend.drain()
	return nil
}

// waitUntilReady reports the node ready once its former shards are sealed and its copies are restored. A rolling
// restart that waits for readiness therefore never has two replicas of a shard untrusted at once.
func (n *node) waitUntilReady(ctx context.Context, self catalog.Replica, files *store.Store, logger *slog.Logger) {
	generation, err := n.member.WaitUntil(ctx, func(generation *catalog.Generation) bool {
		return generation.IsWritable() && !generation.HasUnsealedShards(self.Node, self.Incarnation)
	})
	for err == nil && files.GetStatus().RestoredGeneration < generation.Number {
		if !schedule.Sleep(ctx, readinessPollInterval) {
			return
		}
	}
	if err == nil {
		n.isReady.Store(true)
		logger.Info("ready", "http", n.HTTPAddress, "grpc", n.GRPCAddress)
	}
}

func (n *node) getMemoryShare(share float64) int64 { return int64(float64(n.MemoryBytes) * share) }
