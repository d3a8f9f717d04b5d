//go:build linux

package main

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/test/hostile"
)

const identities = 6

// runAttack joins the swarm as any member would, learns who holds a model, and attacks them and one tracker.
// If the swarm cannot be reached in that time, the attack reaches no node.
func runAttack(invite catalog.Invite, attack, model string, length time.Duration) (hits int64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	scout, err := node.StartChatter(ctx, node.Config{DataDir: filepath.Join(os.Getenv("KESTREL_DATA"), "chatter"), Invite: invite})
	if err != nil {
		return 0, err
	}
	defer scout.Close()
	target, ok := findTarget(ctx, scout, model)
	if !ok {
		return 0, nil
	}
	target.Ticket = invite.Ticket.Private()
	return hostile.Attack(ctx, attack, target, slices.Repeat([]string{":0"}, identities))
}

// findTarget picks the holders of the model's first slice, which every chat needs. The seed is among them.
// It reports false if it finds none, as when the tracker has just restarted.
func findTarget(ctx context.Context, scout *node.Chatter, model string) (target hostile.Target, ok bool) {
	m, err := scout.TrackerClient().Model(ctx, model)
	if err != nil {
		return target, false
	}
	lists, err := scout.TrackerClient().Holders(ctx, []manifest.Ref{m.Ref(0)})
	if err != nil {
		return target, false
	}
	trackers := scout.Metadata().Trackers()
	target = hostile.Target{Model: m, Tracker: trackers[rand.IntN(len(trackers))]}
	for _, holder := range lists[0] {
		target.Holders = append(target.Holders, holder.Peer)
	}
	return target, len(target.Holders) > 0
}
