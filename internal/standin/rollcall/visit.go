package rollcall

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/standin"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// visitTimeout bounds a visit. It allows for long lists, and for proofs from a slow disk.
const visitTimeout = audit.Timeout

var (
	errHearsay  = errors.New("the address is a volunteer's word, and may not be dialled now")
	errUnproved = errors.New("the donor has not proved the slices that it was asked for")
)

// An account is what one donor has said of itself in a visit. It is not changed once it is in a roster.
type account struct {
	wire.RollCall
	held holdings
	// from is where the donor's packets came from.
	from   netip.AddrPort
	invite network.Ticket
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
	return c.talk(ctx, r, conn, true)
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
	m.HasTracker = d.cfg.Trackers.InTouch()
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
	d.heard.held, err = readHoldings(d.reader, d.cfg.Metadata)
	return err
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
	return wire.Write(d, audit.AnswerInline(d.cfg.Metadata, d.cfg.Holdings, challenge)...)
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
