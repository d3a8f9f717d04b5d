//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// port is where machine.sh has every node listen.
const port = "4100"

// writeKits writes a folder for each node, named by its number. It has
//
//	settings   shell variables: the node's role, link, disk and arrival, and the invite
//	script     a chatter's turns, as `checker chat` reads them
//	data       what a tracker's or a seed's data folder starts with
func writeKits(ctx context.Context, p *plan.Plan, dir string, trackerHosts []string) error {
	kit := func(id int) string { return filepath.Join(dir, strconv.Itoa(id)) }
	invite, err := found(p, kit, trackerHosts)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "kestrel-machines-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	needs, err := workload.Needs(ctx, p, scratch)
	if err != nil {
		return err
	}
	for id := range p.Nodes {
		n := &p.Nodes[id]
		err = errors.Join(err, os.MkdirAll(filepath.Join(kit(id), "data"), 0o700),
			os.WriteFile(filepath.Join(kit(id), "settings"), []byte(settings(p, n, invite)), 0o600),
			os.WriteFile(filepath.Join(kit(id), "script"), []byte(script(p, n, needs[id])), 0o600))
	}
	return err
}

// found makes the swarm's keys, and returns its invite.
func found(p *plan.Plan, kit func(id int) string, trackerHosts []string) (string, error) {
	var (
		trackers []wire.Peer
		seeds    []wire.PeerID
		operator string
	)
	for _, n := range p.Nodes {
		if n.Role != scenario.Tracker && n.Role != scenario.Seed {
			continue
		}
		data := filepath.Join(kit(n.ID), "data")
		id, err := node.Identity(filepath.Join(data, string(n.Role)))
		switch {
		case err != nil:
			return "", err
		case n.Role == scenario.Seed:
			seeds = append(seeds, id)
			operator = filepath.Join(data, "operator")
		case len(trackers) == len(trackerHosts):
			return "", errors.New("name a host for each tracker")
		default:
			addr := net.JoinHostPort(trackerHosts[len(trackers)], port)
			trackers = append(trackers, wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{addr}})
		}
	}
	if len(seeds) != 1 {
		return "", errors.New("the scenario must have one seed")
	}
	folder, err := publish.Init(operator, trackers, seeds)
	if err != nil {
		return "", err
	}
	invite, err := folder.Invite()
	return invite.String(), err
}

func settings(p *plan.Plan, n *plan.Node, invite string) string {
	var text strings.Builder
	set := func(name string, value any) { fmt.Fprintf(&text, "%s='%v'\n", name, value) }
	set("name", n.Name())
	set("role", n.Role)
	set("nat", n.NAT)
	set("down_mbit", n.Link.DownMbit)
	set("up_mbit", n.Link.UpMbit)
	set("buffer_ms", n.Link.BufferMs)
	set("loss_percent", n.Link.LossPercent)
	set("disk_bytes", n.DiskBytes)
	set("start_s", n.StartS)
	set("model", p.Scenario.Models[0].Name)
	set("token_ms", p.Scenario.Models[0].TokenMs)
	set("invite", invite)
	return text.String()
}

// script gives each turn the seconds that it would take with no excess: its floor, and its computing.
func script(p *plan.Plan, n *plan.Node, needs []plan.Need) string {
	if n.Chat == nil {
		return ""
	}
	var text strings.Builder
	model := p.Scenario.Model(n.Chat.Model)
	thinkS := 0.0
	for i, t := range workload.Turns(p.Scenario, n.Chat) {
		leastS := needs[i].FloorS(model, n.Link) + n.Chat.Turns[i].ComputeS(model)
		fmt.Fprintf(&text, "%.3f %.3f %d %q\n", thinkS, leastS, t.Request.MaxTokens, t.Request.Messages[0].Content)
		thinkS = t.ThinkS
	}
	return text.String()
}
