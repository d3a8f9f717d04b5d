//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func operatorDir(dir string) string { return filepath.Join(dir, "operator") }

// trackerDir is where the nth tracker's key is.
func trackerDir(dir string, nth int) string { return filepath.Join(dir, fmt.Sprint("tracker-", nth)) }

// prepare makes a swarm in dir, with a tracker at each address and a model of tiny slices.
func prepare(ctx context.Context, dir string, slices int, addrs []string) error {
	var trackers []wire.Peer
	for nth, addr := range addrs {
		id, err := node.Identity(trackerDir(dir, nth))
		if err != nil {
			return err
		}
		trackers = append(trackers, wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{addr}})
	}
	folder, err := publish.Init(operatorDir(dir), trackers, nil)
	if err != nil {
		return err
	}
	spec := synth.DefaultSpec()
	spec.Layers = 50
	spec.Experts = slices / 50
	spec.SliceBytes = 256
	spec.DenseBytes = 8192
	path := filepath.Join(dir, "load.gguf")
	if err := synth.Generate(path, spec); err != nil {
		return err
	}
	_, err = folder.Publish(ctx, path, publish.Options{})
	return err
}

func readInvite(dir string) (catalog.Invite, error) {
	folder, err := publish.Open(operatorDir(dir))
	if err != nil {
		return catalog.Invite{}, err
	}
	return folder.Invite()
}

// beTracker runs a tracker that lets many peers share an address, which the real program would refuse.
// It starts with an empty disk every time.
func beTracker(ctx context.Context, o options) error {
	debug.SetGCPercent(tracker.GCPercent)
	invite, err := readInvite(o.dir)
	if err != nil {
		return err
	}
	key, err := node.ReadKey(trackerDir(o.dir, o.nth))
	if err != nil {
		return err
	}
	disk, err := os.MkdirTemp("", "kestrel-load-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(disk)
	meta, err := metadata.Open(disk, invite)
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(invite.Trackers[o.nth].Addrs[0])
	host, err := network.New(network.Config{Key: key, Role: wire.Tracker, Listen: ":" + port, Crowding: o.crowding})
	if err != nil {
		return err
	}
	defer host.Close()
	t := tracker.New(tracker.Config{
		Host: host, Key: key, Metadata: meta, Crowding: o.crowding, Log: slog.Default(),
	})
	go logCatchUp(ctx, t)
	return t.Run(ctx)
}

// logCatchUp logs what a tracker knows and has ordered, until it has caught up. Later the counting would delay lookups.
func logCatchUp(ctx context.Context, t *tracker.Tracker) {
	for ready := false; !ready && ctx.Err() == nil; time.Sleep(2 * time.Second) {
		status := t.Status()
		ready = status.Ready
		slog.Info("status", "ready", ready, "donors", status.Donors+status.Newcomers, "suspects", status.Suspects, "orders", status.Orders)
	}
}
