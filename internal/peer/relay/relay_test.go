package relay

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// disk is a node's library and store. It knows model 0 only.
type disk struct {
	mu      sync.Mutex
	full    bool
	chunks  int
	fetches int
}

func (*disk) Slice(ref manifest.Ref) (manifest.Slice, bool) {
	return manifest.Slice{Bytes: 100}, ref.Model == 0
}

func (*disk) Has(manifest.Hash) bool { return false }
func (d *disk) Fits(int64) bool      { return !d.full }

func (d *disk) Have(manifest.Hash) manifest.ChunkSet { return manifest.ChunkRange(0, d.chunks) }

// fetch takes a minute.
func (d *disk) fetch(context.Context, wire.Class, ...manifest.Ref) error {
	d.mu.Lock()
	d.fetches++
	d.mu.Unlock()
	time.Sleep(time.Minute)
	return nil
}

type pipeConn struct{ net.Conn }

func (pipeConn) Remote() wire.PeerID  { return wire.PeerID{} }
func (pipeConn) Path() network.Path   { return network.Direct }
func (pipeConn) Subnet() netip.Prefix { return netip.Prefix{} }

// A swarm is the directory and the network of a seeker behind symmetric NAT.
type swarm struct {
	*Seeker
	disk       disk
	holders    []wire.Source
	disks      []*disk // of the volunteers, whose uplinks rise with their index
	volunteers []*Volunteer
}

var walledHolder = wire.Source{Peer: wire.Peer{ID: wire.PeerID{31: 1}, Reach: wire.ReachSymmetric}, Whole: true}

func inSwarm(t *testing.T, volunteers int, test func(*testing.T, *swarm)) {
	synctest.Test(t, func(t *testing.T) {
		s := &swarm{holders: []wire.Source{walledHolder}}
		s.Seeker = NewSeeker(surroundings{s}, surroundings{s}, &s.disk, &s.disk)
		for range volunteers {
			d := new(disk)
			s.disks, s.volunteers = append(s.disks, d), append(s.volunteers, NewVolunteer(d, d, d.fetch))
		}
		test(t, s)
		time.Sleep(errandTimeout)
	})
}

type surroundings struct{ *swarm }

func (s surroundings) Lookup(context.Context, []manifest.Ref, wire.Class) ([][]wire.Source, error) {
	return [][]wire.Source{s.holders}, nil
}

func (s surroundings) Neighbours(context.Context, manifest.ModelID, int) (peers []wire.Source, _ error) {
	for i := range s.volunteers {
		peers = append(peers, wire.Source{Peer: wire.Peer{ID: wire.PeerID{byte(i)}, Reach: wire.ReachDialable}, UpBytesPerS: int64(i + 1)})
	}
	return peers, nil
}

func (surroundings) Reaches(p wire.Peer) bool { return p.Reach == wire.ReachDialable }

func (s surroundings) Dial(_ context.Context, p wire.Peer, _ network.Protocol, _ network.DialOptions) (network.Conn, error) {
	ours, theirs := net.Pipe()
	go s.volunteers[p.ID[0]].Serve(pipeConn{theirs})
	return pipeConn{ours}, nil
}

// want looks the slice up each second for that many, and gains some chunks in each.
func (s *swarm) want(class wire.Class, seconds, chunksPerS int) {
	for range seconds {
		s.Lookup(context.Background(), []manifest.Ref{{}}, class)
		time.Sleep(time.Second)
		s.disk.chunks += chunksPerS
	}
}

// expect checks which volunteers have fetched, one character each, and whether a circuit is allowed.
func (s *swarm) expect(t *testing.T, fetched string, circuit bool) {
	t.Helper()
	synctest.Wait()
	var got []byte
	for _, d := range s.disks {
		got = append(got, ".123"[d.fetches])
	}
	if string(got) != fetched || s.AllowsCircuit(walledHolder.ID) != circuit {
		t.Errorf("fetched %s, circuit %v; want %s, %v", got, s.AllowsCircuit(walledHolder.ID), fetched, circuit)
	}
}

func TestTheBestVolunteersWithRoomFetchOnce(t *testing.T) {
	inSwarm(t, 6, func(t *testing.T, s *swarm) {
		s.disks[4].full = true
		s.want(wire.ClassDemand, 30, 1)
		s.expect(t, "..11.1", false)
	})
}

func TestVolunteersThatDoNotDeliverAreReplaced(t *testing.T) {
	inSwarm(t, 6, func(t *testing.T, s *swarm) {
		s.want(wire.ClassDemand, 3, 0)
		s.expect(t, "...111", false)
		s.want(wire.ClassDemand, 3, 0)
		s.expect(t, "111111", false)
		s.want(wire.ClassDemand, 17, 0)
		s.expect(t, "111111", true)
	})
}

func TestWithoutVolunteersACircuitIsAllowedWhileNeeded(t *testing.T) {
	inSwarm(t, 1, func(t *testing.T, s *swarm) {
		s.disks[0].full = true
		s.want(wire.ClassDemand, 1, 0)
		s.expect(t, ".", true)
		if s.AllowsCircuit(wire.PeerID{9}) {
			t.Error("a circuit is allowed to a peer that holds nothing")
		}
		time.Sleep(forgetAfter)
		s.expect(t, ".", false)
	})
}

func TestAHolderWithinReachIsGivenItsChance(t *testing.T) {
	tests := map[string]struct {
		class               wire.Class
		seconds, chunksPerS int
		fetched             string
	}{
		"it delivers":          {wire.ClassDemand, 30, 1, "."},
		"it is late":           {wire.ClassDemand, 9, 0, "."},
		"it never delivers":    {wire.ClassDemand, 12, 0, "1"},
		"it has better things": {wire.ClassExtra, 30, 0, "."},
	}
	for name, tt := range tests {
		t.Run(name, func(t *testing.T) {
			inSwarm(t, 1, func(t *testing.T, s *swarm) {
				s.holders = append(s.holders, wire.Source{Peer: wire.Peer{Reach: wire.ReachDialable}, Whole: true})
				s.want(tt.class, tt.seconds, tt.chunksPerS)
				s.expect(t, tt.fetched, false)
			})
		})
	}
}

func TestAVolunteerLimitsWhatStrangersStore(t *testing.T) {
	inSwarm(t, 1, func(t *testing.T, s *swarm) {
		var index uint32
		accepted := func(model manifest.ModelID, asks int) (n int) {
			for range asks {
				if index++; s.ask(t.Context(), wire.Peer{}, wire.Errand{Ref: manifest.Ref{Model: model, Index: index}}) {
					n++
				}
			}
			return n
		}
		if n := accepted(1, 1); n != 0 {
			t.Error("accepted a slice of an unknown model")
		}
		if n := accepted(0, 2*maxErrands); n != maxErrands {
			t.Errorf("has %d errands in hand, want %d", n, maxErrands)
		}
		const minutes = 40
		for range minutes {
			time.Sleep(time.Minute)
			synctest.Wait()
			accepted(0, maxErrands)
		}
		synctest.Wait()
		if n := s.disks[0].fetches; n < errandBudget || n > errandBudget+minutes {
			t.Errorf("fetched %d slices in %d minutes, on a budget of %d", n, minutes, errandBudget)
		}
	})
}

// Whatever a stranger sends, a volunteer fetches only what it has agreed to.
func FuzzServe(f *testing.F) {
	f.Add(wire.Append(nil, &wire.Errand{}))
	f.Add(wire.Append(nil, &wire.Errand{Ref: manifest.Ref{Model: 1}}))
	f.Add(wire.Append(nil, &wire.Chunks{Count: 1, Data: []byte{1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		v := NewVolunteer(new(disk), new(disk), func(_ context.Context, class wire.Class, refs ...manifest.Ref) error {
			if class > wire.ClassExtra || len(refs) != 1 || refs[0].Model != 0 {
				t.Errorf("fetched %v in class %d", refs, uint8(class))
			}
			return nil
		})
		v.Serve(recorded{Reader: bytes.NewReader(data)})
		if len(v.errands) != 0 {
			t.Error("an errand is left over")
		}
	})
}

// recorded is a Conn that plays some bytes back.
type recorded struct {
	network.Conn
	*bytes.Reader
}

func (r recorded) Read(b []byte) (int, error) { return r.Reader.Read(b) }
func (recorded) Write(b []byte) (int, error)  { return io.Discard.Write(b) }
func (recorded) SetDeadline(time.Time) error  { return nil }
func (recorded) Close() error                 { return nil }
