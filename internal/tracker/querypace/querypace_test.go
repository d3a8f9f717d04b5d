package querypace_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/querypace"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	uplink = 1_000_000 / 8
	step   = time.Second
)

func answer() *wire.Sources {
	return &wire.Sources{Lists: [][]wire.Source{make([]wire.Source, wire.MaxSources)}}
}

func network(number int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(number >> 8), byte(number), 0}), 24)
}

// crowd has peers ask as often as their pauses allow, and one more network flood the server if flood is set. It returns the bytes a
// second that each of the peers gets in the second half of the time.
func crowd(p *querypace.Pacer, peers int, flood bool) (bytesPerS []float64) {
	const span = 20 * time.Minute
	answerBytes := len(wire.Append(nil, answer()))
	start := time.Unix(1e9, 0)
	due := make([]time.Duration, peers)
	bytesPerS = make([]float64, peers)
	for at := time.Duration(0); at < span; at += step {
		for i := 0; flood && i < 100; i++ {
			p.Sources(answer(), network(peers), start.Add(at))
		}
		for i := range due {
			if due[i] > at {
				continue
			}
			due[i] = at + time.Duration(p.Sources(answer(), network(i), start.Add(at)).PauseMs)*time.Millisecond
			if at >= span/2 {
				bytesPerS[i] += float64(answerBytes) / (span / 2).Seconds()
			}
		}
	}
	return bytesPerS
}

func TestAnswersTakeTheSameSmallShareWhateverTheCrowd(t *testing.T) {
	for _, c := range []struct {
		peers  int
		uplink int64
		most   float64
	}{
		{40, uplink, 0.01}, {200, uplink, 0.01}, {1000, 4 * uplink, 0.01},
		{1000, uplink, 0.04}, // For less, they would need pauses of over wire.MaxPause.
	} {
		var p querypace.Pacer
		p.SetUplink(c.uplink, 1)
		total := 0.0
		for _, bytesPerS := range crowd(&p, c.peers, false) {
			total += bytesPerS
		}
		if share := total / float64(c.uplink); share < 0.0075 || share > c.most {
			t.Errorf("the answers to %d peers take %.4f of %d bytes a second", c.peers, share, c.uplink)
		}
	}
}

func TestAFloodLeavesEveryNetworkAnEqualShare(t *testing.T) {
	const peers = 40
	var p querypace.Pacer
	p.SetUplink(uplink, 1)
	for i, bytesPerS := range crowd(&p, peers, true) {
		if bytesPerS < 0.0075*uplink/peers {
			t.Fatalf("peer %d gets %.0f bytes a second", i, bytesPerS)
		}
	}
}

func TestNobodyPausesWhileTheLinkHasRoom(t *testing.T) {
	for name, c := range map[string]struct {
		uplink  int64
		load    float64
		answers int
		pauses  bool
	}{
		"no seed shares the link":       {0, 0, 500, false},
		"a few chats at a busy seed":    {uplink, 1, 50, false},
		"many chats at an idle seed":    {uplink, 0, 500, false},
		"as many chats at a busy one":   {uplink, 1, 500, true},
		"a link that carries next to 0": {1, 1, 500, true},
	} {
		var p querypace.Pacer
		p.SetUplink(c.uplink, c.load)
		pauseMs := 0
		for i := range c.answers {
			pauseMs = p.Sources(answer(), network(i), time.Unix(1e9, 0)).PauseMs
		}
		if pauses := pauseMs > 0; pauses != c.pauses || pauseMs > int(wire.MaxPause.Milliseconds()) {
			t.Errorf("%s: the last pause is %d ms", name, pauseMs)
		}
	}
}

func TestListsOfNeighboursAreShortOnlyWhileAnswersAreOverTheirShare(t *testing.T) {
	var p querypace.Pacer
	p.SetUplink(uplink, 1)
	listed := func(at time.Duration) int {
		neighbours := &wire.Sources{Lists: [][]wire.Source{make([]wire.Source, wire.MaxNeighbours)}}
		return len(p.Sources(neighbours, network(1), time.Unix(1e9, 0).Add(at)).Lists[0])
	}
	first := listed(0)
	for range 50 {
		listed(0)
	}
	if crowded, later := listed(0), listed(time.Hour); first != wire.MaxNeighbours || crowded != wire.MaxSources || later != first {
		t.Errorf("the lists have %d, %d and %d peers", first, crowded, later)
	}
}
