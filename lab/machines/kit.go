//go:build linux

package main

import (
	"context"
	"encoding/json"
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
	"github.com/kestrel-commons/kestrel/lab/machines/part"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// port is where every node listens. machine.sh forwards it.
const port = "4100"

// warmUpS is how long the trackers and donors run before the model is news. A tracker needs 25 s to catch up.
const warmUpS = 40

// writeKits writes a folder for each node, named by its number. It has
//
//	settings    shell variables for machine.sh: the node's role, link and disk
//	part.json   what `checker play` does on the machine
//	data        what the node's data folder starts with
func writeKits(ctx context.Context, p *plan.Plan, dir string, hosts []string) error {
	if len(hosts) != len(p.Nodes) {
		return fmt.Errorf("the scenario has %d nodes, but %d hosts were named", len(p.Nodes), len(hosts))
	}
	kit := func(id int) string { return filepath.Join(dir, strconv.Itoa(id)) }
	invite, err := found(p, kit, hosts)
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
	for id, faults := range drawFaults(p, hosts) {
		n := &p.Nodes[id]
		encoded, err := json.MarshalIndent(part.Part{
			Name: n.Name(), Group: n.Group, Role: string(n.Role), Machines: len(p.Nodes),
			Invite: invite, Model: p.Scenario.Models[0].Name, Command: command(p, n),
			StartS: startS(n), EndS: p.Scenario.LimitS, Turns: turns(p, n, needs[id]), Faults: faults,
		}, "", "\t")
		err = errors.Join(err, os.MkdirAll(filepath.Join(kit(id), "data"), 0o700),
			os.WriteFile(filepath.Join(kit(id), "settings"), []byte(settings(p, n)), 0o600),
			os.WriteFile(filepath.Join(kit(id), part.File), encoded, 0o600))
		if err != nil {
			return err
		}
	}
	return nil
}

// found makes the swarm's keys, as `kestrel init` and `kestrel trackers --add` would, and returns its invite.
func found(p *plan.Plan, kit func(id int) string, hosts []string) (string, error) {
	var (
		trackers           []wire.Peer
		seeds              []wire.PeerID
		operator, seedAddr string
	)
	for _, n := range p.Nodes {
		if n.Role != scenario.Tracker && n.Role != scenario.Seed {
			continue
		}
		data := filepath.Join(kit(n.ID), "data")
		addr := net.JoinHostPort(hosts[n.ID], port)
		id, err := node.Identity(filepath.Join(data, string(n.Role)))
		switch {
		case err != nil:
			return "", err
		case n.Role == scenario.Seed:
			seeds = append(seeds, id)
			seedAddr = addr
			operator = filepath.Join(data, "operator")
		default:
			trackers = append(trackers, wire.Peer{ID: id, Role: wire.Tracker, Reach: wire.ReachDialable, Addrs: []string{addr}})
		}
	}
	if len(seeds) != 1 {
		return "", errors.New("the scenario must have one seed")
	}
	folder, err := publish.Init(operator, trackers, seeds, seedAddr)
	if err != nil {
		return "", err
	}
	if err := folder.TrustEveryone(true); err != nil {
		return "", err
	}
	invite, err := folder.Invite()
	return invite.String(), err
}

func settings(p *plan.Plan, n *plan.Node) string {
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
	set("model", p.Scenario.Models[0].Name)
	return text.String()
}

// command returns the arguments that the guides give for the node's role.
func command(p *plan.Plan, n *plan.Node) []string {
	disk := fmt.Sprintf("%dB", n.DiskBytes)
	args := []string{string(n.Role)}
	switch n.Role {
	case scenario.Donor:
		args = []string{"donate", "--disk", disk}
	case scenario.Chatter:
		args = []string{"serve", "--cache", disk, "--token-time", fmt.Sprint(p.Scenario.Models[0].TokenMs, "ms")}
	}
	return append(args, "--listen", ":"+port)
}

// startS returns when a node starts. The model is news from the moment that the seed does.
func startS(n *plan.Node) float64 {
	if n.Early && n.Role != scenario.Seed {
		return -warmUpS
	}
	return n.StartS
}

func turns(p *plan.Plan, n *plan.Node, needs []plan.Need) (turns []part.Turn) {
	if n.Chat == nil {
		return nil
	}
	model := p.Scenario.Model(n.Chat.Model)
	thinkS := 0.0
	for i, t := range workload.Turns(p.Scenario, n.Chat) {
		turns = append(turns, part.Turn{
			ThinkS: thinkS, LeastS: needs[i].FloorS(model, n.Link) + n.Chat.Turns[i].ComputeS(model),
			Prompt: t.Request.Messages[0].Content, Tokens: t.Request.MaxTokens,
		})
		thinkS = t.ThinkS
	}
	return turns
}
