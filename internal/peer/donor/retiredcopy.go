package donor

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The giver dials, so nobody can ask for a withdrawn version. For each slice:
//
//	giver                                   taker
//	Have, with one index    ------------->
//	                        <-------------  GetManifest, if it lacks the version
//	Chunks..., Have         ------------->  pieces of the version's proof (metadata.Proofs)
//	                        <-------------  an empty Have, unless it has the slice
//	Chunks..., Have         ------------->  pieces of the slice
//	                        <-------------  Verified, once the slice is on its disk
//
// A taker that declines hangs up. Either end gives up after retiredSilence without a piece.
const (
	retiredPieceBytes = 16 << 10
	retiredSilence    = time.Minute
)

var errDeclined = errors.New("the donor does not take this retired slice")

// A retiredStream is one end of a connection for retired copies.
type retiredStream struct {
	network.Conn
	ctx   context.Context
	donor *Donor
	// arrived is fed by a goroutine, since a governed connection must be read while it is written. It is closed when that ends.
	arrived chan wire.Message
}

// openStream starts to read a connection, which it closes when ctx ends. It fails unless the operator trusts the other end.
func (r *Retired) openStream(ctx context.Context, conn network.Conn) (*retiredStream, error) {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if signed := r.donor.cfg.Metadata.Catalog(); !signed.Trusts(signed.Credential(conn.Remote(), catalog.Key(conn.Ticket()))) {
		return nil, errUntrusted
	}
	s := &retiredStream{Conn: conn, ctx: ctx, donor: r.donor, arrived: make(chan wire.Message)}
	go func() {
		defer close(s.arrived)
		reader := wire.NewReader(conn)
		reader.FieldLimit = wire.MaxPeerFieldBytes
		reader.Weights = func(_ *wire.Chunks, n int) ([]byte, error) {
			if n > retiredPieceBytes {
				return nil, wire.ErrMalformed
			}
			return make([]byte, n), nil
		}
		for m, err := reader.Read(); err == nil; m, err = reader.Read() {
			select {
			case s.arrived <- m:
			case <-ctx.Done():
				return
			}
		}
	}()
	return s, nil
}

// read returns the next message, or nil if none comes.
func (s *retiredStream) read() wire.Message {
	select {
	case m := <-s.arrived:
		return m
	case <-time.After(retiredSilence):
		return nil
	}
}

func (s *retiredStream) send(m wire.Message) error {
	_ = s.SetWriteDeadline(time.Now().Add(retiredSilence)) // If setting the deadline fails, so does the write.
	return wire.Write(s, m)
}

// sendBytes sends data in pieces, within the owner's cap on upload. An empty Have ends them.
func (s *retiredStream) sendBytes(data []byte) error {
	for piece := range slices.Chunk(data, retiredPieceBytes) {
		if !s.donor.cfg.Host.OnLAN(s.Conn) {
			if err := s.donor.cfg.Upload.Wait(s.ctx, s.Subnet(), len(piece), network.MinPieceBytes); err != nil {
				return err
			}
		}
		if err := s.send(&wire.Chunks{Count: 1, Data: piece}); err != nil {
			return err
		}
	}
	return s.send(new(wire.Have))
}

// readBytes reads what sendBytes has sent, within the owner's cap on download.
func (s *retiredStream) readBytes(maxBytes int) (data []byte, _ error) {
	for {
		switch m := s.read().(type) {
		case *wire.Have:
			return data, nil
		case *wire.Chunks:
			if data = append(data, m.Data...); len(m.Data) == 0 || len(data) > maxBytes {
				return nil, wire.ErrMalformed
			}
			if charge := s.donor.cfg.ChargeDownload; charge != nil && !s.donor.cfg.Host.OnLAN(s.Conn) {
				ctxtime.Sleep(s.ctx, charge(int64(len(m.Data))))
			}
		default:
			return nil, errors.New("the other donor has stopped sending")
		}
	}
}

// give offers some slices to a donor in turn, and calls given with each that needs no further offer.
func (r *Retired) give(ctx context.Context, taker wire.Peer, version metadata.Retired, share iter.Seq[*shortage], given func(*shortage)) error {
	d := r.donor
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialing, stop := context.WithTimeout(ctx, challengeTimeout)
	defer stop()
	conn, err := d.cfg.Host.Dial(dialing, taker, network.RetiredCopy, network.DialOptions{})
	if err != nil {
		return err
	}
	s, err := r.openStream(ctx, conn)
	if err != nil {
		return err
	}
	var data []byte
	for short := range share {
		if data, err = d.cfg.Store.Read(version.Slice(int(short.index)), data); err != nil {
			given(short) // The slice has gone or is damaged, so no other taker is worth trying.
			continue
		}
		if _, ok := r.keepsUp(version.ID()); !ok {
			return errDeclined
		}
		if err := s.offer(version, short.index, data); err != nil {
			return err
		}
		given(short)
	}
	return nil
}

// offer returns nil once the taker has said that it has a slice.
func (s *retiredStream) offer(version metadata.Retired, index uint32, data []byte) error {
	err := s.send(&wire.Have{Model: version.ID(), Whole: []uint32{index}})
	answer := s.read()
	if _, lacksVersion := answer.(*wire.GetManifest); lacksVersion && err == nil {
		err = s.sendBytes(metadata.Proofs{Store: s.donor.cfg.Metadata}.Of(version.Hash()))
		answer = s.read()
	}
	if _, lacksSlice := answer.(*wire.Have); lacksSlice && err == nil {
		err = s.sendBytes(data)
		answer = s.read()
	}
	if _, has := answer.(*wire.Verified); !has && err == nil {
		return errDeclined
	}
	return err
}

// receive takes the slices that a giver offers, until it declines one.
func (r *Retired) receive(ctx context.Context, conn network.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s, err := r.openStream(ctx, conn)
	for err == nil {
		offer, ok := s.read().(*wire.Have)
		if !ok || len(offer.Whole) != 1 {
			return
		}
		ref := manifest.Ref{Model: offer.Model, Index: offer.Whole[0]}
		if err = r.take(s, ref); err == nil {
			err = s.send(&wire.Verified{Ref: ref})
		}
	}
	r.donor.cfg.Log.Debug("not taking a copy of a retired version", "peer", conn.Remote(), "error", err)
}

// take returns nil once an offered slice is safely on the disk.
func (r *Retired) take(s *retiredStream, ref manifest.Ref) error {
	d := r.donor
	select {
	case r.taking <- struct{}{}:
		defer func() { <-r.taking }()
	case <-time.After(retiredSilence / 2):
		return errDeclined
	}
	if !r.accepts(ref.Model, 1) {
		return errDeclined
	}
	if !slices.ContainsFunc(d.cfg.Metadata.Retired(), func(known metadata.Retired) bool { return known.ID() == ref.Model }) {
		if err := s.send(new(wire.GetManifest)); err != nil {
			return err
		}
		// The proof is JSON, which makes its parts a third longer.
		proof, err := s.readBytes(2 * (manifest.MaxBytes + wire.MaxCatalogBytes))
		if err != nil {
			return err
		}
		metadata.Proofs{Store: d.cfg.Metadata}.Restore(proof)
	}
	slice, known := d.cfg.Metadata.KeptSlice(ref)
	if known && (Unled{d}).Keeps(slice) {
		return nil
	}
	if !known || !r.accepts(ref.Model, slice.Bytes) {
		return errDeclined
	}
	if err := s.send(new(wire.Have)); err != nil {
		return err
	}
	data, err := s.readBytes(slice.Bytes)
	if err != nil {
		return err
	}
	if !r.accepts(ref.Model, slice.Bytes) {
		return errDeclined
	}
	if err := d.cfg.Store.Add(slice, data); err != nil {
		return err
	}
	if err := d.cfg.Store.Sync(s.ctx); err != nil || !d.cfg.Store.Durable(slice.Hash) {
		return fmt.Errorf("the slice is not safely on the disk: %w", errors.Join(errDeclined, err))
	}
	return nil
}

// accepts reports whether the donor takes some bytes of a retired version now. They must fit in the first half of its disk, which
// leaves the rest to the listed models.
func (r *Retired) accepts(id manifest.ModelID, bytes int) bool {
	d := r.donor
	name, ok := r.keepsUp(id)
	keeping := d.hasDrive() && takesCopies(d) && d.cfg.Trackers.Standing() == wire.Keeping
	model, _, _ := strings.Cut(name, "-mmproj") // The catalogue no longer says whose projector a retired one is.
	if !ok || !keeping || !d.cfg.Choice.wantsEntry(name, []string{model}) {
		return false
	}
	space := d.offeredSpace()
	return space.UsedBytes+d.cfg.Store.Room.ObsoleteBytes()+int64(bytes) <= space.LimitBytes/2
}
