package schedule

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const loneSlices = 64

// launch is a seed that has every slice, and sends five of them a second.
type launch struct {
	loneWorld
	// stripes holds the wishes that have been sent since the last step.
	stripes map[wire.PeerID][]uint32
	// dealt lists the slices that each donor was ever sent a wish for, and got counts the chunks that each peer was sent.
	dealt map[*neighbour][]uint32
	got   map[*neighbour]int
	// deaf is a donor that ignores wishes.
	deaf *neighbour
}

func newLaunch() *launch {
	l := newHolder()
	l.role = wire.Seed
	l.upload = newUploader(l.state, l.upload.wants, l.upload.beforeUpload)
	s := &launch{loneWorld: loneWorld{l}, stripes: map[wire.PeerID][]uint32{}, dealt: map[*neighbour][]uint32{}, got: map[*neighbour]int{}}
	l.Effects = s
	l.Facts = s
	return s
}

func (*launch) Has(manifest.Ref) bool { return true }

func (s *launch) Upload(to wire.PeerID, a wire.Ask, _ int) { s.got[s.byID[to]] += a.Chunks.Len() }

func (s *launch) Send(to wire.PeerID, m wire.Message) {
	if wish, ok := m.(*wire.Wish); ok {
		s.stripes[to] = wish.Needed
	}
}

func (s *launch) addDonor(number byte, network netip.Prefix, greeting wire.Greeting) *neighbour {
	greeting.Self.ID = wire.PeerID{0, 1, number}
	greeting.Self.Role = wire.Donor
	s.Connected(greeting.Self.ID, network)
	s.Receive(greeting.Self.ID, &greeting)
	return s.byID[greeting.Self.ID]
}

func fastDonor() wire.Greeting {
	return wire.Greeting{Self: wire.Peer{Reach: wire.ReachDialable}, UpBytesPerS: holderBytesPerS}
}

func (s *launch) addRoots(count byte) (donors []*neighbour) {
	for number := range count {
		donors = append(donors, s.addDonor(number, subnet(200+number), fastDonor()))
	}
	return donors
}

func (s *launch) addChats(count byte) (chats []*neighbour) {
	for number := range count {
		chats = append(chats, s.addVolunteer(2+number, 1, 0))
	}
	return chats
}

func wholeSlice(index uint32) wire.Ask {
	return wire.Ask{Ref: manifest.Ref{Index: index}, Chunks: manifest.ChunkRange(0, loneChunks)}
}

// run lets some time pass, in which the donors ask for their stripes, and each chat that has no ask queued makes the one that next gives it.
func (s *launch) run(span time.Duration, chats []*neighbour, next func(chat int) wire.Ask) {
	const step = time.Second * maxBatchChunks / holderChunksPerS
	for range span / step {
		for i, n := range chats {
			if len(n.queue) == 0 {
				s.request(n, time.Second, next(i))
			}
		}
		s.pass(step)
		for _, n := range s.neighbours {
			s.Written(n.peer.ID)
			s.Receive(n.peer.ID, &wire.Request{Received: n.sent, UpBytesPerS: int64(n.uplink), Batch: maxBatchChunks, UrgencyMs: int(1000 * n.urgencyS)})
			for _, index := range s.stripes[n.peer.ID] {
				if slices.Contains(s.dealt[n], index) {
					continue
				}
				if s.dealt[n] = append(s.dealt[n], index); n != s.deaf {
					s.request(n, 0, wholeSlice(index))
				}
			}
		}
		clear(s.stripes)
	}
}

// nextUnsent has each chat ask for another of the first slices that have not left the seed.
func (s *launch) nextUnsent(chat int) wire.Ask {
	index := uint32(0)
	for ; index < loneSlices-1 && (chat > 0 || s.upload.leftOf(0).has(index)); index++ {
		if !s.upload.leftOf(0).has(index) {
			chat--
		}
	}
	return wholeSlice(index)
}

func (s *launch) total(peers []*neighbour) (chunks int) {
	for _, n := range peers {
		chunks += s.got[n]
	}
	return chunks
}

func TestACrowdsNewModelIsStreamedOnceInStripes(t *testing.T) {
	s := newLaunch()
	roots := s.addRoots(3)
	chats := s.addChats(8)
	s.run(14*time.Second, chats, s.nextUnsent)
	for index := range uint32(loneSlices) {
		if !s.upload.leftOf(0).has(index) {
			t.Fatalf("slice %d has not left, in a tenth more than the time that the model takes", index)
		}
	}
	for _, n := range roots {
		if share := float64(s.got[n]) / (loneSlices * loneChunks); share < 0.28 || share > 0.38 {
			t.Errorf("one of three roots got %.2f of the model", share)
		}
	}
}

func TestWhoIsNotPushedTo(t *testing.T) {
	for name, c := range map[string]struct {
		chats  byte
		change func(*wire.Greeting)
	}{
		"a few chats":              {3, func(*wire.Greeting) {}},
		"donors behind NAT":        {8, func(g *wire.Greeting) { g.Self.Reach = wire.ReachCone }},
		"donors that do not relay": {8, func(g *wire.Greeting) { g.NoHelp = true }},
		"slow donors":              {8, func(g *wire.Greeting) { g.UpBytesPerS /= 5 }},
		"too little uplink in all": {8, func(g *wire.Greeting) { g.UpBytesPerS = g.UpBytesPerS * 3 / 10 }},
	} {
		s := newLaunch()
		greeting := fastDonor()
		c.change(&greeting)
		for number := range byte(3) {
			s.addDonor(number, subnet(200+number), greeting)
		}
		chats := s.addChats(c.chats)
		s.run(4*time.Second, chats, s.nextUnsent)
		if len(s.dealt) > 0 || s.total(chats) < 3*holderChunksPerS {
			t.Errorf("%s: %d donors were dealt slices, and the chats got %d chunks", name, len(s.dealt), s.total(chats))
		}
	}
}

func TestManyNamesAndAWildClaimWinOnlyOneStripe(t *testing.T) {
	s := newLaunch()
	roots := s.addRoots(3)
	boast := fastDonor()
	boast.UpBytesPerS *= 1000
	var liars []*neighbour
	for number := range byte(20) {
		liars = append(liars, s.addDonor(100+number, subnet(100), boast))
	}
	s.run(10*time.Second, s.addChats(8), s.nextUnsent)
	if s.total(liars) > s.total(roots) {
		t.Errorf("one network got %d chunks, and three others %d", s.total(liars), s.total(roots))
	}
}

func TestARootThatDoesNotTakeItsStripeIsDroppedWithItsNetwork(t *testing.T) {
	s := newLaunch()
	roots := s.addRoots(3)
	s.deaf = roots[0]
	chats := s.addChats(8)
	s.run(5*time.Second, chats, s.nextUnsent)
	ignored := slices.Clone(s.dealt[s.deaf])
	otherName := s.addDonor(100, s.deaf.network, fastDonor())
	s.run(5*time.Second, chats, s.nextUnsent)
	if len(ignored) == 0 || len(s.dealt[s.deaf]) > len(ignored) || len(s.dealt[otherName]) > 0 {
		t.Fatalf("it ignored %v, and its network was then dealt %v and %v", ignored, s.dealt[s.deaf], s.dealt[otherName])
	}
	for _, index := range ignored {
		if !s.upload.leftOf(0).has(index) {
			t.Errorf("slice %d has not left", index)
		}
	}
}

func TestARootThatPassesNothingOnIsDroppedAndItsChatsAreServed(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		s := newLaunch()
		roots := s.addRoots(3)
		chats := s.addChats(12)
		s.run(4*time.Second, chats[:8], s.nextUnsent)
		s.run(5*time.Second, chats, func(chat int) wire.Ask {
			if chat < 8 {
				return s.nextUnsent(chat)
			}
			a := wholeSlice(s.dealt[roots[0]][chat-8])
			a.ElsewhereBytesPerS = holderBytesPerS
			a.Stalled = stalled
			return a
		})
		served := s.total(chats[8:]) > loneChunks
		if dropped := roots[0].root == nil; dropped != stalled || served != stalled || roots[1].root == nil {
			t.Errorf("the chats have stalled: %v. The root is dropped: %v, and they got %d chunks", stalled, dropped, s.total(chats[8:]))
		}
	}
}

func TestANetworkThatFeignsStallsCannotStopThePush(t *testing.T) {
	s := newLaunch()
	roots := s.addRoots(4)
	chats := s.addChats(9)
	s.run(10*time.Second, chats, func(chat int) wire.Ask {
		if chat < 8 {
			return s.nextUnsent(chat)
		}
		a := wholeSlice(0)
		a.Stalled = true
		return a
	})
	if liar := s.got[chats[8]]; liar == 0 || liar > s.total(roots)/2 {
		t.Errorf("the liar got %d chunks, and the roots %d", liar, s.total(roots))
	}
}

func TestARareMissDoesNotWaitForThePush(t *testing.T) {
	s := newLaunch()
	s.addRoots(3)
	chats := s.addChats(9)
	s.run(2*time.Second, chats[:8], s.nextUnsent)
	miss := wholeSlice(loneSlices - 1)
	miss.Relay = true
	s.request(chats[8], 0, miss)
	s.run(400*time.Millisecond, chats[:8], s.nextUnsent)
	if got := s.got[chats[8]]; got != loneChunks {
		t.Errorf("it got %d chunks", got)
	}
}

func TestAModelWithAHotSetIsNotPushedWhole(t *testing.T) {
	s := newLaunch()
	s.addRoots(3)
	s.run(9*time.Second, s.addChats(8), func(chat int) wire.Ask { return wholeSlice(uint32(chat % 2)) })
	dealt := 0
	for _, indexes := range s.dealt {
		dealt += len(indexes)
	}
	if dealt <= 2 || dealt > loneSlices/3 {
		t.Errorf("chats use 2 slices, and %d were dealt", dealt)
	}
}

// seededWorld is a donor or a chatter whose one neighbour may be a seed.
type seededWorld struct {
	loneWorld
	isSeed, hasRoom bool
}

func (w seededWorld) IsSeed(wire.PeerID) bool { return w.isSeed }
func (w seededWorld) Fits(int64) bool         { return w.hasRoom }

func newSeeded(isSeed, hasRoom bool) *lone {
	l := newLone()
	l.Disconnected(other)
	l.Facts = seededWorld{loneWorld{l}, isSeed, hasRoom}
	l.Connected(other, subnet(1))
	return l
}

func TestOnlyADonorWithRoomTakesAStripeAndOnlyFromASeed(t *testing.T) {
	for name, c := range map[string]struct {
		role                           wire.Role
		isSeed, hasRoom, noHelp, takes bool
	}{
		"a donor with room":       {wire.Donor, true, true, false, true},
		"a full donor":            {wire.Donor, true, false, false, false},
		"one that does not relay": {wire.Donor, true, true, true, false},
		"a chatter":               {wire.Chatter, true, true, false, false},
		"a stranger's wish":       {wire.Donor, false, true, false, false},
	} {
		l := newSeeded(c.isSeed, c.hasRoom)
		l.role = c.role
		l.NoHelp = c.noHelp
		l.Receive(other, &wire.Wish{Needed: []uint32{1, loneSlices}})
		for range 50 { // A stripe outlasts an ordinary wish.
			l.pass(100 * time.Millisecond)
		}
		w := l.download.wants.byRef[manifest.Ref{Index: 1}]
		if takes := w != nil && w.awaited() && !w.asked.Empty(); takes != c.takes {
			t.Errorf("%s asks for the slice: %v", name, takes)
		}
	}
}

func TestAChatTellsTheSeedOnlyOfARealStall(t *testing.T) {
	l := newSeeded(true, true)
	ref := manifest.Ref{Index: 1}
	l.Want(ref, wire.ClassDemand)
	for _, stalled := range []bool{false, true} {
		l.Act()
		a := last[*wire.Request](l).Asks[0]
		if a.Stalled != stalled {
			t.Fatalf("its ask is %+v", a)
		}
		l.pass(4 * time.Second)
		l.Receive(other, &wire.Refuse{Ref: ref, Chunks: manifest.ChunkRange(0, loneChunks), Busy: true})
	}
}

func TestTheStopsOfOnlyALateReplyGoAheadOfOtherChats(t *testing.T) {
	for name, c := range map[string]struct {
		lateS           float64
		replying, ahead bool
	}{
		"a late reply":  {100, true, true},
		"a late prompt": {100, false, false},
		"a reply that is no later than the others": {20, true, false},
	} {
		l := newLone()
		l.Receive(l.addVolunteer(2, 100, 1, 1).peer.ID, &wire.Follow{UrgencyMs: 40_000})
		l.BeginTurn()
		l.Prompt(0, 100)
		if c.replying {
			l.Token(0)
		}
		l.download.turn.waitedS = c.lateS
		l.Want(manifest.Ref{Index: 1}, wire.ClassDemand)
		l.Act()
		if a := last[*wire.Request](l).Asks[0]; a.Relay != c.ahead {
			t.Errorf("%s asks %+v", name, a)
		}
	}
}
