package rollcall

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// visitTimeout bounds a visit. It allows for long lists, and for proofs from a slow disk.
const visitTimeout = audit.Timeout

var (
	errHearsay    = errors.New("the address is a volunteer's word, and may not be dialled now")
	errNoRollCall = errors.New("the donor has hung up without giving an account")
	errUnproved   = errors.New("the donor has not proved the slices that it was asked for")
)

// An account is what one donor has said of itself in a visit. It is not changed once it is in a roster.
type account struct {
	wire.RollCall
	held holdings
	// from is where the donor's packets came from.
	from   netip.AddrPort
	invite network.Ticket
	// byInventory means that the donor takes no part in roll calls, and has said only what it holds.
	byInventory bool
}

// forgetUnknown takes out of the account the models that have no slices by lengthOf, and frees their memory.
func (a *account) forgetUnknown(lengthOf func(manifest.ModelID) int) {
	unwanted := slices.DeleteFunc(a.Unwanted, func(id manifest.ModelID) bool { return lengthOf(id) == 0 })
	slices.Sort(unwanted)
	a.Unwanted = append([]manifest.ModelID(nil), slices.Compact(unwanted)...)
	share := slices.DeleteFunc(a.Share, func(s wire.Assignment) bool { return lengthOf(s.Ref.Model) == 0 })
	a.Share = append([]wire.Assignment(nil), share...)
}

// bytes returns about how much memory the account's lists take.
func (a *account) bytes() int {
	const indexBytes, modelBytes, assignmentBytes, mapEntryBytes = 4, 8, 24, 64
	return indexBytes*a.held.count() + mapEntryBytes*len(a.held) + modelBytes*len(a.Unwanted) + assignmentBytes*len(a.Share)
}

// visit dials a donor, and records the outcome.
func (c *RollCall) visit(ctx context.Context, r *roster, to contact) {
	a, err := c.dialAndTalk(ctx, r, to)
	if err != nil {
		c.cfg.Log.Debug("could not count another donor's copies", "peer", to.ID, "error", err)
	}
	r.noteDial(to, a, err, time.Now())
	// A donor that has a tracker may have heard of a move or a takeover, and this one's stand-ins may all be as cut off as it is.
	if err == nil && a.HasTracker && c.askings.Allow() {
		envelope, _ := standin.SwapCatalogs(ctx, c.cfg.Host, to.Peer, c.cfg.Metadata.Catalog().Version, nil) // Another visit asks again.
		if envelope != nil {
			_, _ = c.cfg.Metadata.Offer(envelope) // A forged one is dropped.
		}
	}
}

func (c *RollCall) dialAndTalk(ctx context.Context, r *roster, to contact) (*account, error) {
	if to.namedBy.IsValid() && !network.PermitHearsay(c.cfg.Host, to.namedBy, to.ID, netip.MustParseAddrPort(to.Addrs[0])) {
		return nil, errHearsay
	}
	conn, err := c.cfg.Host.Dial(ctx, to.Peer, network.RollCall, network.DialOptions{OnlyDirect: true})
	if err != nil {
		return nil, err
	}
	a, err := c.talk(ctx, r, conn, true)
	if errors.Is(err, errNoRollCall) {
		return c.takeInventory(ctx, r, to.Peer, remoteAddr(conn))
	}
	return a, err
}

// receive answers another donor's visit.
func (c *RollCall) receive(ctx context.Context, conn network.Conn) {
	if conn.Path() != network.Direct || !c.visits.Allow(conn.Subnet()) {
		_ = conn.Close()
		return
	}
	r := c.current()
	if a, err := c.talk(ctx, r, conn, false); r != nil {
		r.noteVisitor(conn.Remote(), a, err, time.Now())
	}
}

// A dialogue is one end of a visit. Its roster is nil if the donor keeps no roll call.
type dialogue struct {
	*RollCall
	ctx    context.Context
	roster *roster
	conn   network.Conn
	reader *wire.Reader
	heard  *account
}

// talk goes through a visit, and closes the connection. It returns the other donor's account, if the samples have borne that out.
func (c *RollCall) talk(ctx context.Context, r *roster, conn network.Conn, visitor bool) (*account, error) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	d := &dialogue{RollCall: c, ctx: ctx, roster: r, conn: conn, reader: wire.NewReader(conn)}
	steps := []func() error{d.listen, d.tell, d.examine, d.prove, d.linger}
	if visitor {
		steps = []func() error{d.tell, d.listen, d.prove, d.examine}
	}
	for _, step := range steps {
		d.reader.FieldLimit = wire.MaxPeerFieldBytes
		d.reader.Weights = wire.RefuseWeights
		if err := step(); err != nil {
			if d.heard == nil && ctx.Err() == nil {
				err = fmt.Errorf("%w: %w", errNoRollCall, err)
			}
			return nil, err
		}
	}
	return d.heard, nil
}

// Write sends bytes within the owner's cap on upload.
func (d *dialogue) Write(b []byte) (int, error) {
	if !d.cfg.Host.OnLAN(d.conn) {
		if err := d.upload.Wait(d.ctx, d.conn.Subnet(), len(b), network.MinPieceBytes); err != nil {
			return 0, err
		}
	}
	return d.conn.Write(b)
}

func (d *dialogue) tell() error {
	m := d.keeper.Offer()
	m.Observed = d.conn.Observed()
	m.InInvites = d.cfg.InInvites
	m.HasTracker = d.cfg.Trackers.Led()
	if reach := d.cfg.Host.Self().Reach; reach == wire.ReachDialable || reach == wire.ReachUnknown {
		m.Port = d.cfg.Host.PublicPort()
	}
	if d.roster == nil {
		m.FreeBytes = 0
		m.Donors = d.remembered()
	} else {
		d.roster.describe(&m, d.conn.Remote(), time.Now())
	}
	m.Donors = m.Donors[:min(len(m.Donors), wire.MaxNamedDonors)]
	return wire.Write(d, slices.Insert(d.own.get(d.models(), d.keeper).messages(), 0, wire.Message(&m))...)
}

func (d *dialogue) listen() error {
	m, err := read[*wire.RollCall](d.reader)
	if err != nil {
		return err
	}
	d.heard = &account{RollCall: *m, from: remoteAddr(d.conn), invite: d.conn.Ticket()}
	d.heard.forgetUnknown(d.lengthOf)
	d.heard.held, err = readHoldings(d.reader, d.lengthOf)
	return err
}

// lengthOf returns how many slices a listed model has. It knows none while the donor keeps no roll call, and so has no use for lists.
func (d *dialogue) lengthOf(id manifest.ModelID) int {
	if m, known := d.cfg.Metadata.Model(id); known && d.roster != nil {
		return m.Len()
	}
	return 0
}

func (d *dialogue) examine() error {
	var samples []audit.Sample
	if d.roster != nil {
		samples = d.heard.held.samples(d.roster.proved(d.conn.Remote()), d.cfg.Metadata)
	}
	err := audit.ExamineInline(d, d.reader, samples)
	if err != nil && len(samples) > 0 {
		return fmt.Errorf("%w: %w", errUnproved, err)
	}
	return err
}

func (d *dialogue) prove() error {
	challenge, err := read[*wire.Challenge](d.reader)
	switch {
	case err != nil:
		return err
	case len(challenge.Spots) > maxSamples:
		return fmt.Errorf("%w: a donor asks for %d proofs in one visit", wire.ErrMalformed, len(challenge.Spots))
	case len(challenge.Spots) == 0:
		return nil
	}
	for range challenge.Spots {
		if err := d.awaitRation(); err != nil {
			return err
		}
	}
	return wire.Write(d, audit.AnswerInline(d.cfg.Metadata, d.cfg.Holdings, challenge)...)
}

// awaitRation waits until the other donor's network may have one more proof. A refusal would make the other take this donor for a liar.
func (d *dialogue) awaitRation() error {
	allows := func(subnet netip.Prefix) bool {
		return d.cfg.Ration.Allow(subnet) || (d.roster != nil && d.extraProofs.Allow(subnet))
	}
	for !allows(d.conn.Subnet()) {
		if !ctxtime.Sleep(d.ctx, d.cfg.Round/ticksPerRound) {
			return d.ctx.Err()
		}
	}
	return nil
}

// linger waits for the visitor to hang up, since closing first could cut the proofs short.
func (d *dialogue) linger() error {
	_, _ = d.reader.Read() // Nothing follows the visitor's challenge.
	return nil
}

// read returns the next message, which must be of one type.
func read[M wire.Message](r *wire.Reader) (none M, _ error) {
	message, err := r.Read()
	if err != nil {
		return none, err
	}
	if m, ok := message.(M); ok {
		return m, nil
	}
	return none, fmt.Errorf("%w: a donor sent a message of kind %d out of turn", wire.ErrMalformed, message.Kind())
}
