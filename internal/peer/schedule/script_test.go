package schedule_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// TestScripts plays the stories in testdata, each with several seeds and both with and without a governor.
// They show what the scheduler decides, in words that no tuning should change. Slices have 40
// chunks, and rates are chunks a second: 20 unless given. SLICES is a list such as (0, 3-5). The commands:
//
//	node [role=] [nat=] [has=SLICES] [rate=] [no-tracker] [full-relay] [no-room] [no-help] [replaced]    begins a story
//	peer NAME [count=] [role=] [nat=] [network=] [has=SLICES] [rate=] [is=MANNER] [connected] [unlisted] [private] [helps]
//	          [load=PERCENT] [late-receipts=TIME] [slow-handshake=TIME]
//	change NAME [is=] [rate=] [has=]    connect NAME    disconnect NAME
//	want slices=SLICES [class=]    unwant slices=SLICES    likely slices=SLICES    fill slices=SLICES
//	hurry slices=SLICES    lose slices=SLICES    gain slices=SLICES    end-turn
//	ask NAME slices=SLICES [class=] [waited=] [sponsor=NUMBER] [own-wait=] [relay] [prefetching=SLICES]
//	         [elsewhere=BYTES-A-SECOND]    the peer asks the node
//	wish NAME [needed=SLICES] [likely=SLICES] [waited=] for=TIME
//	vouch NAME slices=SLICES                              a tracker says that the peer restores those last copies
//	run for=TIME
//	await slices=SLICES within=TIME
//	show WHAT...                                          see node.show
//	clear                                                 forgets what has been shown so far
//
// The peers that one command makes with count= share their NAME.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata/scripts", func(t *testing.T, path string) {
		for seed := range uint64(4) {
			var n *node
			datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
				c := command{t, d}
				if d.Cmd == "node" {
					n = c.newNode(seed)
					n.onLAN = seed%2 == 0
					return ""
				}
				n.t = t
				return n.obey(c)
			})
		}
	})
}

// command is one line of a script.
type command struct {
	t *testing.T
	*datadriven.TestData
}

func (c command) text(key string) (text string) {
	c.MaybeScanArgs(c.t, key, &text)
	return text
}

func (c command) number(key string, otherwise int) int {
	c.MaybeScanArgs(c.t, key, &otherwise)
	return otherwise
}

func (c command) duration(key string) (d time.Duration) {
	c.MaybeScanArgs(c.t, key, &d)
	return d
}

func (c command) slices(key string) (indexes []int) {
	arg, _ := c.Arg(key)
	for _, span := range arg.Vals {
		from, to, _ := strings.Cut(span, "-")
		first, errFirst := strconv.Atoi(from)
		last, errLast := strconv.Atoi(cmp.Or(to, from))
		if errFirst != nil || errLast != nil {
			c.Fatalf(c.t, "%q is not a span of slices", span)
		}
		for i := first; i <= last; i++ {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// choose returns what an argument names. The empty name is the default.
func choose[T any](c command, key string, choices map[string]T) T {
	choice, ok := choices[c.text(key)]
	if !ok {
		c.Fatalf(c.t, "unknown %s %q", key, c.text(key))
	}
	return choice
}

func (c command) class() wire.Class {
	return choose(c, "class", map[string]wire.Class{"": wire.ClassDemand, "repair": wire.ClassRepair, "prefetch": wire.ClassPrefetch, "extra": wire.ClassExtra})
}

func (c command) identify(p *wire.Peer) {
	p.Role = choose(c, "role", map[string]wire.Role{"": wire.Chatter, "donor": wire.Donor, "seed": wire.Seed})
	p.Reach = choose(c, "nat", map[string]wire.Reach{"": wire.ReachDialable, "symmetric": wire.ReachSymmetric})
}

func (c command) newNode(seed uint64) *node {
	var self wire.Peer
	c.identify(&self)
	n := newNode(c.t, self, seed, c.HasArg("no-help"))
	n.noTracker = c.HasArg("no-tracker")
	n.relayIsFull = c.HasArg("full-relay")
	n.replaced = c.HasArg("replaced")
	n.noRoom = c.HasArg("no-room")
	n.uplink.chunksPerS = c.number("rate", n.uplink.chunksPerS)
	for _, index := range c.slices("has") {
		n.gain(index)
	}
	return n
}

func (n *node) obey(c command) string {
	switch c.Cmd {
	case "peer":
		for range c.number("count", 1) {
			c.describe(n.addPeer(c.CmdArgs[0].Key))
		}
	case "want", "unwant", "hurry", "likely", "fill", "lose", "gain":
		n.chat(c)
	case "end-turn":
		n.chatting = false
		n.EndTurn()
	case "run":
		n.run(c.duration("for"), never)
	case "await":
		indexes := c.slices("slices")
		missing := func() []int { return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return n.whole[i] }) }
		n.run(c.duration("within"), func() bool { return len(missing()) == 0 })
		if len(missing()) > 0 {
			return fmt.Sprint("still missing ", missing())
		}
		return "here"
	case "show":
		var lines []string
		for _, what := range c.CmdArgs {
			lines = append(lines, what.Key+": "+n.show(c, what.Key))
		}
		return strings.Join(lines, "\n")
	case "clear":
		n.record = record{}
		for _, p := range n.peers {
			p.peerRecord = peerRecord{}
		}
	default:
		n.direct(c)
	}
	return ""
}

// describe sets up a new peer.
func (c command) describe(p *peer) {
	c.identify(&p.Peer)
	c.change(p)
	p.unlisted = c.HasArg("unlisted")
	p.private = c.HasArg("private")
	p.helps = c.HasArg("helps")
	p.lateReceipts = c.duration("late-receipts")
	p.slowHandshake = c.duration("slow-handshake")
	p.load = float64(c.number("load", 0)) / 100
	if c.HasArg("network") {
		p.network = network(1000 + c.number("network", 0))
	}
	if c.HasArg("connected") {
		p.connect()
	}
}

func (c command) change(p *peer) {
	p.uplink.chunksPerS = c.number("rate", p.uplink.chunksPerS)
	p.manner = cmp.Or(manner(c.text("is")), p.manner)
	if !slices.Contains([]manner{honest, dead, silent, selective, boastful, busy, besieged, corrupt, hashless, ungrateful, blocked}, p.manner) {
		c.Fatalf(c.t, "unknown manner %q", p.manner)
	}
	for _, index := range c.slices("has") {
		p.has[index] = true
	}
}

// chat carries out a command for the node's own side.
func (n *node) chat(c command) {
	var likely []wire.Demand
	for _, index := range c.slices("slices") {
		switch c.Cmd {
		case "want":
			n.Want(ref(index), c.class())
		case "unwant":
			n.Unwant(ref(index), c.class())
		case "hurry":
			n.Hurry(ref(index))
		case "lose":
			n.whole[index] = false
			n.chunks[index] = manifest.ChunkSet{}
			n.Lost(ref(index), manifest.ChunkSet{})
		case "gain":
			n.gain(index)
		case "likely":
			likely = append(likely, wire.Demand{Index: uint32(index), Asked: 100, Of: 100})
		}
	}
	if c.Cmd == "fill" {
		n.Fill(model, indexes(c.slices("slices")))
	}
	if c.Cmd == "likely" {
		n.Prefetch(model, likely)
	}
	if !n.chatting && n.self.Role == wire.Chatter && (c.Cmd == "want" || c.Cmd == "likely") {
		n.chatting = true
		n.BeginTurn()
	}
}

// direct carries out a command for the peers of one name.
func (n *node) direct(c command) {
	named := slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool { return len(c.CmdArgs) == 0 || p.name != c.CmdArgs[0].Key })
	if len(named) == 0 {
		c.Fatalf(c.t, "unknown command or peer")
	}
	for _, p := range named {
		switch c.Cmd {
		case "change":
			c.change(p)
			p.later(tick, p.serve)
			p.announce()
		case "connect":
			p.connect()
		case "disconnect":
			p.link = nil
			n.Disconnected(p.ID)
		case "ask":
			p.link.wants = c.slices("slices")
			p.link.prefetches = c.slices("prefetching")
			p.link.class = c.class()
			p.link.urgencyMs = int(c.duration("waited").Milliseconds())
			p.link.sponsor = wire.Sponsor(c.number("sponsor", 0))
			p.link.ownUrgencyMs = int(c.duration("own-wait").Milliseconds())
			p.link.relay = c.HasArg("relay")
			p.link.elsewhere = int64(c.number("elsewhere", 0))
			p.say(&wire.Follow{Model: model})
			p.ask()
		case "vouch":
			for _, index := range c.slices("slices") {
				n.Restoring([]wire.Restoration{{Donor: p.ID, Ref: ref(index)}})
			}
		case "wish":
			wish := &wire.Wish{Model: model, Needed: indexes(c.slices("needed")), Likely: indexes(c.slices("likely"))}
			wish.UrgencyMs = int(c.duration("waited").Milliseconds())
			p.wish(wish, n.now.Add(c.duration("for")))
		default:
			c.Fatalf(c.t, "unknown command")
		}
	}
}

func indexes(list []int) (indexes []uint32) {
	for _, i := range list {
		indexes = append(indexes, uint32(i))
	}
	return indexes
}
