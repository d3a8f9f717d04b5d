package tracker_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"io"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Test peers whose numbers differ by a multiple of sameNetwork are in the same network.
const sameNetwork = 1 << 20

// stream is the tracker's end of a stream from the nth peer, which is in the nth network.
type stream struct {
	network.Conn
	io.Reader
	n int
	// stall, if set, keeps the peer from reading until the channel is closed.
	stall chan struct{}
	// sent, if set, receives what the tracker writes.
	sent *bytes.Buffer
}

func (s *stream) Read(p []byte) (int, error)     { return s.Reader.Read(p) }
func (s *stream) Remote() wire.PeerID            { return indextest.Peer(s.n, 0, 0).ID }
func (*stream) Ticket() network.Ticket           { return network.Ticket{} }
func (s *stream) Subnet() netip.Prefix           { return indextest.Network(s.n % sameNetwork) }
func (*stream) Close() error                     { return nil }
func (*stream) SetReadDeadline(time.Time) error  { return nil }
func (*stream) SetWriteDeadline(time.Time) error { return nil }

func (s *stream) Observed() netip.AddrPort {
	return netip.AddrPortFrom(s.Subnet().Addr(), 1)
}

func (*stream) OverUDP() bool { return true }

func (s *stream) Write(p []byte) (int, error) {
	if s.stall != nil {
		<-s.stall
	}
	if s.sent != nil {
		return s.sent.Write(p)
	}
	return len(p), nil
}

// join opens a stream that lasts until the test ends, and waits until the tracker has dealt with some messages on it.
// It returns the peer's end.
func join(t *testing.T, tr *tracker.Tracker, n int, messages ...wire.Message) io.Writer {
	r, w := io.Pipe()
	context.AfterFunc(t.Context(), func() { w.Close() })
	s := &stream{n: n, Reader: io.MultiReader(bytes.NewReader(frames(messages...)), r)}
	go tr.Serve(t.Context(), s)
	synctest.Wait()
	return w
}

func frames(messages ...wire.Message) (buf []byte) {
	for _, m := range messages {
		buf = wire.Append(buf, m)
	}
	return buf
}

func hello(n int, role wire.Role) *wire.Hello {
	return &wire.Hello{Self: indextest.Peer(n, role, wire.ReachDialable)}
}

// vouched is the Hello of an established donor.
func vouched(n int) *wire.Hello {
	h := hello(n, wire.Donor)
	h.Voucher = *wire.NewVoucher(trackerKey, h.Self.ID)
	return h
}

var trackerKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// published returns metadata with one model, which is always the same. Peer 1 is the seed. The others are trackers beside the one under test.
func published(t testing.TB, others ...wire.Peer) (*metadata.Store, *manifest.Manifest) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, self := t.TempDir(), wire.Peer{ID: wire.PeerID(trackerKey.Public().(ed25519.PublicKey)), Addrs: []string{"192.0.2.1:4100"}}
	folder, err := publish.Init(filepath.Join(dir, "operator"), append(others, self), []wire.PeerID{hello(1, wire.Seed).Self.ID})
	must(err)
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 100
	spec.Routing.Hot = 0
	spec.SliceBytes = 2048
	spec.DenseBytes = 2048
	must(synth.Generate(filepath.Join(dir, "m.gguf"), spec))
	m, err := folder.Publish(t.Context(), filepath.Join(dir, "m.gguf"), publish.Options{Name: "m"})
	must(err)
	snapshot, err := folder.Snapshot()
	must(err)
	invite, err := folder.Invite()
	must(err)
	meta, err := metadata.Open(filepath.Join(dir, "library"), invite)
	must(err)
	_, err = meta.Offer(snapshot.Envelope)
	must(err)
	_, err = meta.Add(m.Raw())
	must(err)
	return meta, m
}

// An answer that is queued while the tracker is already writing to a peer joins that write, and must still be charged.
func TestAnswersThatJoinABackgroundWriteAreCharged(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		const answers = 100
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		r, w := io.Pipe()
		defer w.Close()
		s := &stream{n: 2, Reader: r}
		go tr.Serve(t.Context(), s)
		wire.Write(w, hello(s.n, wire.Chatter))
		synctest.Wait()

		s.stall = make(chan struct{})
		// This tick announces the model to the peers.
		tr.Step()
		synctest.Wait()
		for range answers {
			wire.Write(w, &wire.GetManifest{Name: m.Name()})
		}
		synctest.Wait()
		before := tr.SpentBytes(s.Subnet())
		close(s.stall)
		synctest.Wait()
		if charged, sent := tr.SpentBytes(s.Subnet())-before, answers*len(m.Raw()); charged < sent*9/10 {
			t.Errorf("the network was charged for %d bytes of %d", charged, sent)
		}
	})
}

func TestANetworkIsSentOnlySoMuchWithoutACap(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		const burstBytes, bytesPerS, seconds = 128 << 20, 1_000_000, 20
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		answers := (burstBytes + seconds*bytesPerS) / len(m.Raw())
		asks := append(frames(hello(2, wire.Chatter)), bytes.Repeat(frames(&wire.GetManifest{Name: m.Name()}), answers)...)
		began := time.Now()
		tr.Serve(t.Context(), &stream{n: 2, Reader: bytes.NewReader(asks)})
		if took := time.Since(began); took < (seconds-1)*time.Second {
			t.Errorf("%d manifests took only %v", answers, took)
		}
	})
}

func TestASilentPeerIsNeitherNamedNorForgotten(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		r, w := io.Pipe()
		defer w.Close()
		go tr.Serve(t.Context(), &stream{n: 2, Reader: r})
		wire.Write(w, vouched(2), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}, News: []wire.News{{Model: m.ID(), Held: []uint32{0}}}})
		for range 4 * (wire.Silence/time.Second + 2) {
			time.Sleep(time.Second / 4)
			tr.Step()
		}
		if peers, copies := tr.Status().Peers, tr.Copies(m.ID())[0]; len(peers) > 0 || copies > 0 {
			t.Errorf("while it is silent, the peers are %v and its slice has %d copies", peers, copies)
		}
		wire.Write(w, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}})
		synctest.Wait()
		if copies := tr.Copies(m.ID())[0]; copies != 1 {
			t.Errorf("after a bare heartbeat its slice has %d copies", copies)
		}
	})
}

func TestASilentSeedIsNoSource(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		all := wire.News{Model: m.ID(), Held: indextest.Model{Slices: m.Len()}.All()}
		join(t, tr, 1, hello(1, wire.Seed), &wire.Report{News: []wire.News{all}})
		for range 4 * (wire.Silence/time.Second + 2) {
			time.Sleep(time.Second / 4)
			tr.Step()
		}
		if unsourced := tr.Status().Models[0].ByCause[wire.CauseNoSource]; unsourced != m.Len() {
			t.Errorf("%d slices of %d are said to have no source", unsourced, m.Len())
		}
	})
}

// stepper has the tracker do a second's work before each few bytes that it reads.
type stepper struct {
	io.Reader
	tracker *tracker.Tracker
}

func (s stepper) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	s.tracker.Step()
	s.tracker.Status()
	return s.Reader.Read(p[:min(len(p), 32)])
}

// Whatever a member sends, the tracker carries on, and forgets the member when it goes.
func FuzzSession(f *testing.F) {
	const honest, member, maxBytes = 4, 9, 2048
	meta, m := published(f)
	some := []uint32{0, 1, 2, 3, 70, 1 << 31}
	report := func(standing wire.Standing, news wire.News) *wire.Report {
		news.Model = m.ID()
		vitals := wire.Vitals{UpBytesPerS: 1e6, Load: 0.5, Standing: standing, Following: true, DiskBytes: 1 << 14, FreeBytes: 1 << 12}
		return &wire.Report{Vitals: vitals, Ping: true, News: []wire.News{news}}
	}
	for role := range wire.Tracker + 1 {
		moved := hello(member, role)
		moved.Self.Reach = wire.ReachSymmetric
		f.Add(frames(
			hello(member, role), report(wire.Keeping, wire.News{Taken: some, Used: some}), report(wire.Keeping, wire.News{Held: some}),
			&wire.Lookup{Refs: []manifest.Ref{m.Ref(0), {Model: m.ID(), Index: 1 << 31}, {}}},
			&wire.FindNeighbours{Model: m.ID(), Count: 8}, &wire.GetDemand{Model: m.ID()}, &wire.GetManifest{Name: m.Name()}, moved,
			report(wire.Leaving, wire.News{Dropped: some[:2], Failed: some}), &wire.Manifest{Raw: []byte("raw")}, &wire.GetStatus{},
		))
	}
	f.Add(frames(vouched(member), report(wire.Keeping, wire.News{Taken: some}), report(wire.Keeping, wire.News{Held: some})))
	f.Add(frames(&wire.Register{Port: 1}, &wire.KeepAlive{}, &wire.Call{Way: wire.WayPunch}, &wire.Reply{}))
	f.Add(frames(&wire.Catalog{Envelope: meta.Envelope()}))

	f.Fuzz(func(t *testing.T, sent []byte) {
		synctest.Test(t, func(t *testing.T) {
			tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
			tr.Step()
			join(t, tr, 1, hello(1, wire.Seed), report(wire.Keeping, wire.News{Held: indextest.Model{Slices: m.Len()}.All()}))
			for n := 2; n < 2+honest; n++ {
				join(t, tr, n, vouched(n), report(wire.Keeping, wire.News{Held: some}))
			}
			tr.Serve(t.Context(), &stream{n: member, Reader: stepper{bytes.NewReader(sent[:min(len(sent), maxBytes)]), tr}})
			tr.Step()
			if peers := tr.Indexed(); peers != 1+honest {
				t.Errorf("%d peers are left, want %d", peers, 1+honest)
			}
		})
	})
}

func TestNamesThatComeAndGoDoNotKeepTheTrackerCatchingUp(t *testing.T) {
	meta, _ := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		join(t, tr, 2, vouched(2), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}})
		var visitors []io.Closer
		for n := 10; n < 22; n++ {
			r, w := io.Pipe()
			visitors = append(visitors, w)
			go tr.Serve(t.Context(), &stream{n: n, Reader: r})
			wire.Write(w, hello(n, wire.Donor), &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping}})
		}
		synctest.Wait()
		tr.Step()
		for _, v := range visitors {
			v.Close()
		}
		synctest.Wait()
		tr.Step()
		if !tr.Status().Ready {
			t.Error("the tracker has stopped work")
		}
	})
}

func TestTrackerPassesOnOnlyAddressesThatItHasSeen(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true})
		tr.Step()
		// These peer numbers are in the networks 2.0.0.0/24 and 3.0.0.0/24.
		const honest, liar = 2 << 16, 3 << 16
		for n, addr := range map[int]string{honest: "2.0.0.1:4100", liar: "localhost:22"} {
			h := hello(n, wire.Chatter)
			h.Self.Addrs = []string{addr}
			join(t, tr, n, h, &wire.Report{News: []wire.News{{Model: m.ID(), Held: []uint32{0}}}})
		}
		var answers bytes.Buffer
		asks := frames(hello(4, wire.Chatter), &wire.Lookup{Refs: []manifest.Ref{m.Ref(0)}})
		tr.Serve(t.Context(), &stream{n: 4, Reader: bytes.NewReader(asks), sent: &answers})
		if got := answers.String(); !strings.Contains(got, "2.0.0.1:4100") || strings.Contains(got, "localhost") {
			t.Errorf("the answers are %q", got)
		}
	})
}

// Each answer that waits for the uplink holds a copy of the manifest, and a peer that has left no longer counts against any limit.
func TestAnAnswerStopsWaitingForTheUplinkWhenItsPeerLeaves(t *testing.T) {
	meta, m := published(t)
	synctest.Test(t, func(t *testing.T) {
		uplink := rate.NewLimiter(1, 1<<20)
		uplink.AllowN(time.Now(), 1<<20)
		tr := tracker.New(tracker.Config{Key: trackerKey, Metadata: meta, NewSwarm: true, Uplink: network.NewCap(uplink)})
		r, w := io.Pipe()
		s := &stream{n: 2, Reader: r}
		go tr.Serve(t.Context(), s)
		wire.Write(w, hello(s.n, wire.Chatter))
		synctest.Wait()
		// The tick starts a write in the background, which the manifest joins.
		s.stall = make(chan struct{})
		tr.Step()
		synctest.Wait()
		wire.Write(w, &wire.GetManifest{Name: m.Name()})
		synctest.Wait()
		close(s.stall)
		synctest.Wait()
		if uplink.Tokens() >= 0 {
			t.Fatal("the manifest does not wait for the uplink")
		}
		w.Close()
		synctest.Wait()
		if uplink.Tokens() < 0 {
			t.Error("the manifest still waits for the uplink")
		}
	})
}
