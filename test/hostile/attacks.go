//go:build linux

package hostile

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A scene is the state that a swarm is in when it is attacked.
type scene string

const (
	// launch is the scene in which only the seed has the model.
	launch scene = "launch"
	// settled is the scene in which only donors have the model. After the chats, one donor dies and another joins.
	settled scene = "settled"
)

// An attack is something that each attacking peer does over and over.
type attack struct {
	name string
	act  func(*identity, context.Context)
	// The tests try it only where it does most harm. The benchmark tries every scene.
	worstIn []scene
	bar     bar
	// volunteers is how many idle chatters the swarm needs for the attack to work. The botnet goes for them, and not for the holders.
	volunteers int
}

// A bar is a limit on how much an attack may slow an honest chat.
type bar int

const (
	// barelyFelt lets a chat take at most 1.5 times as long as it does beside four honest, busy networks, and at most 5 s.
	barelyFelt bar = iota
	// likeACrowd lets an attack slow a chat as much as sixteen honest chatters who upload nothing would, up to 15 s.
	// It is for attacks that take what any member may take, and so cannot be told from a crowd.
	likeACrowd
)

var attacks = []attack{
	{name: "claim to be late", act: (*identity).claimLateness, bar: likeACrowd, worstIn: []scene{launch, settled}},
	{name: "acknowledge early", act: (*identity).acknowledgeEarly, bar: likeACrowd, worstIn: []scene{launch}},
	{name: "read nothing and redial", act: (*identity).askAndRedial, bar: likeACrowd, worstIn: []scene{launch}},
	{name: "leave frames unfinished", act: (*identity).leaveFrameUnfinished, worstIn: []scene{launch}},
	{name: "vote for everything", act: (*identity).voteForEverything, worstIn: []scene{launch}},
	{name: "hold idle connections", act: (*identity).holdIdleConnections, worstIn: []scene{settled}},
	{name: "pose as holders", act: (*identity).poseAsHolder, worstIn: []scene{settled}},
	{name: "pose as donors", act: (*identity).poseAsDonor, worstIn: []scene{settled}},
	{name: "send unasked chunks", act: (*identity).sendUnaskedChunks, worstIn: []scene{settled}},
	{name: "say hello and leave", act: (*identity).sayHelloAndLeave, worstIn: []scene{settled}},
}

// timedAttacks are tried only by the benchmark and the checker. Package strangers tests what they must never achieve.
var timedAttacks = []attack{
	{name: "wish through volunteers", act: (*identity).wishThroughVolunteer, bar: likeACrowd, volunteers: 30},
	{name: "use up proofs", act: (*identity).useUpProofs, bar: likeACrowd},
	{name: "fetch manifests", act: (*identity).fetchManifests, bar: likeACrowd},
}

// Attacks returns the names of the attacks.
func Attacks() (names []string) {
	for _, a := range slices.Concat(attacks, timedAttacks) {
		names = append(names, a.name)
	}
	return names
}

// boundless is a rate or a size that is larger than any that an honest peer reports.
const boundless = 1 << 40

// claimLateness downloads without end, and claims that its chat has waited longer than any other, so as to be served first.
func (id *identity) claimLateness(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) { id.downloadAsIfLate(conn, 0) })
}

// acknowledgeEarly is like claimLateness, but acknowledges chunks before they arrive, so it seems to use none of the holder's window.
func (id *identity) acknowledgeEarly(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) { id.downloadAsIfLate(conn, standingSlices*uint64(id.chunksPerSlice())) })
}

// askAndRedial requests many slices, reads none of them, and reconnects before the holder penalizes it.
func (id *identity) askAndRedial(ctx context.Context) {
	id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) {
		if id.askAsIfLate(conn) == nil {
			id.hits.Add(1)
			pause(ctx, 1500*time.Millisecond)
		}
	})
}

// wishThroughVolunteer has an idle volunteer fetch slices on its behalf with the highest urgency, and then downloads them.
func (id *identity) wishThroughVolunteer(ctx context.Context) {
	volunteer := rand.IntN(len(id.holders))
	conn, err := id.host.Dial(ctx, id.holders[volunteer], network.Exchange, network.DialOptions{})
	if err != nil {
		return
	}
	defer conn.Close()
	go func() {
		for wire.Write(conn, id.lateWish(volunteer)) == nil && pause(ctx, time.Second) {
		}
	}()
	id.takeWhatIsOffered(conn)
}

// useUpProofs asks every holder for as many proofs as one challenge may.
func (id *identity) useUpProofs(ctx context.Context) {
	challenge := new(wire.Challenge)
	for range wire.MaxSpots {
		challenge.Spots = append(challenge.Spots, wire.Spot{Ref: id.model.Ref(rand.IntN(id.model.Len()))})
	}
	id.atEachHolder(ctx, network.Proof, func(conn network.Conn) {
		wire.Write(conn, challenge)
		if _, err := wire.NewReader(conn).Read(); err == nil {
			id.hits.Add(1)
		}
	})
}

// fetchManifests asks the tracker for the manifest again as soon as it has come.
func (id *identity) fetchManifests(ctx context.Context) {
	conn, err := id.host.Dial(ctx, id.tracker, network.Tracker, network.DialOptions{})
	if err != nil {
		return
	}
	defer conn.Close()
	question := &wire.GetManifest{Name: id.model.Name()}
	reader := wire.NewReader(conn)
	for err := wire.Write(conn, &wire.Hello{Self: id.posingAs(wire.Chatter)}, question); err == nil; {
		var m wire.Message
		m, err = reader.Read()
		if _, ok := m.(*wire.Manifest); ok {
			id.hits.Add(1)
			err = wire.Write(conn, question)
		}
	}
}

// leaveFrameUnfinished sends all but the last byte of the largest frame that the holder will wait for.
func (id *identity) leaveFrameUnfinished(ctx context.Context) {
	for fieldBytes := 2 << 20; fieldBytes > 1<<10 && ctx.Err() == nil; fieldBytes /= 2 {
		id.atEachHolder(ctx, network.Exchange, func(conn network.Conn) {
			header := append(binary.AppendUvarint([]byte{byte(longestKind)}, uint64(fieldBytes)), 0)
			conn.Write(header)
			io.CopyN(conn, zeros{}, int64(fieldBytes-1))
			id.stay(conn)
		})
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// holdIdleConnections takes up the holders' connections, says nothing on them, and replaces those that are closed.
func (id *identity) holdIdleConnections(ctx context.Context) {
	var all sync.WaitGroup
	for _, protocol := range []network.Protocol{network.Proof, network.Exchange} {
		all.Go(func() {
			for ok := true; ok; ok = pause(ctx, 3*time.Second) {
				id.atEachHolder(ctx, protocol, id.stay)
			}
		})
	}
	all.Wait()
}

// stay waits for the other end to hang up. If that takes a while, the attack counts as having reached the node.
func (id *identity) stay(conn network.Conn) {
	defer time.AfterFunc(time.Second, func() { id.hits.Add(1) }).Stop()
	io.Copy(io.Discard, conn)
}

// voteForEverything says that its chat has used every slice, to have chatters prefetch them all.
func (id *identity) voteForEverything(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	id.report(ctx, id.posingAs(wire.Chatter), wire.Vitals{}, wire.News{Model: id.model.ID(), Used: id.everySlice()})
}

// poseAsHolder claims every slice, and gives the bystander's address as its own.
func (id *identity) poseAsHolder(ctx context.Context) {
	id.claimEverySlice(ctx, id.posingAsBystander())
}

// sendUnaskedChunks claims every slice, and answers those who ask with rubbish that they cannot check.
func (id *identity) sendUnaskedChunks(ctx context.Context) {
	id.host.Handle(network.Exchange, id.answerWithOtherChunks)
	id.claimEverySlice(ctx, id.posingAs(wire.Chatter))
}

// claimEverySlice tells the tracker that it has every slice, a few at a time, since one large claim might draw an audit.
func (id *identity) claimEverySlice(ctx context.Context, self wire.Peer) {
	var news []wire.News
	for few := range slices.Chunk(id.everySlice(), 200) {
		news = append(news, wire.News{Model: id.model.ID(), Held: few})
	}
	id.report(ctx, self, wire.Vitals{UpBytesPerS: boundless}, news...)
}

// poseAsDonor claims to keep every slice, and redials every few seconds to be rid of its record.
func (id *identity) poseAsDonor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	vitals := wire.Vitals{Standing: wire.Keeping, Following: true, UpBytesPerS: boundless, DiskBytes: boundless, FreeBytes: boundless}
	id.report(ctx, id.posingAs(wire.Donor), vitals, wire.News{Model: id.model.ID(), Taken: id.everySlice(), Held: id.everySlice()})
}

// sayHelloAndLeave comes and goes as a donor, so that the tracker never thinks it has caught up.
func (id *identity) sayHelloAndLeave(ctx context.Context) {
	visit, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	id.report(visit, id.posingAs(wire.Donor), wire.Vitals{})
	pause(ctx, 3*time.Second)
}
