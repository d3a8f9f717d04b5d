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

// prepare makes a swarm in o.dir, with a tracker at each address and models of tiny slices.
func prepare(ctx context.Context, o options, addrs []string) error {
	dir := o.dir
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
	for _, spec := range o.models() {
		path := filepath.Join(dir, spec.Name+".gguf")
		if err := synth.Generate(path, spec); err != nil {
			return err
		}
		if _, err := folder.Publish(ctx, path, publish.Options{Name: spec.Name}); err != nil {
			return err
		}
	}
	return nil
}

func (o options) models() (specs []synth.Spec) {
	const layers = 50
	if !o.release {
		return []synth.Spec{modelSpec("load", 0, layers, o.slices/layers)}
	}
	specs = append(specs, modelSpec(releaseName, 0, releaseLayers, min(releaseExperts, o.slices/releaseModels/releaseLayers)))
	othersSlices := o.slices - specs[0].Layers*specs[0].Experts
	for nth := 1; nth < releaseModels; nth++ {
		specs = append(specs, modelSpec(fmt.Sprint("older-", nth), nth, layers, 1+othersSlices/(releaseModels-1)/layers))
	}
	return specs
}

func modelSpec(name string, nth, layers, experts int) synth.Spec {
	spec := synth.DefaultSpec()
	spec.Name = name
	spec.Seed += uint64(nth)
	spec.Layers = layers
	spec.Experts = experts
	spec.SliceBytes = 256
	spec.DenseBytes = 8192
	return spec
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
