package datagram

import (
	"bufio"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A slowLine is a tracker's uplink, whose queue drops what does not fit. It must be in a synctest bubble.
type slowLine struct {
	bytesPerS int
	maxQueue  time.Duration

	mu      sync.Mutex
	clients map[netip.AddrPort]*Client
	freeAt  time.Time
}

func (l *slowLine) WriteMsgUDPAddrPort(b, _ []byte, to netip.AddrPort) (int, int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if delay := max(time.Until(l.freeAt), 0) + time.Duration(len(b))*time.Second/time.Duration(l.bytesPerS); delay <= l.maxQueue {
		l.freeAt = time.Now().Add(delay)
		client, packet := l.clients[to], slices.Clone(b)
		time.AfterFunc(delay, func() { client.Receive(packet) })
	}
	return len(b), 0, nil
}

// A wayBack takes a peer's packets to the one goroutine that reads the tracker's socket.
type wayBack struct {
	from     netip.AddrPort
	server   *Server
	arrivals chan<- func()
}

func (w wayBack) WriteMsgUDPAddrPort(b, _ []byte, _ netip.AddrPort) (int, int, error) {
	packet := slices.Clone(b)
	select {
	case w.arrivals <- func() { w.server.Receive(packet, nil, w.from) }:
	default:
	}
	return len(b), 0, nil
}

// connectOver returns both ends of some sessions that share a line.
func connectOver(t *testing.T, line *slowLine, count int) (peers, trackers []*Conn) {
	accepted := make(chan *Conn, 1)
	server := NewServer(line, trackerAddr, []byte("the tracker's key"), func(c *Conn, _ Identity) bool {
		accepted <- c
		return true
	})
	arrivals := make(chan func(), 1000)
	go func() {
		for {
			select {
			case arrive := <-arrivals:
				arrive()
			case <-t.Context().Done():
				return
			}
		}
	}()
	line.clients = make(map[netip.AddrPort]*Client)
	for i := range count {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(i), 2}), 1000)
		client := NewClient(wayBack{addr, server, arrivals}, addr)
		line.mu.Lock()
		line.clients[addr] = client
		line.mu.Unlock()
		who := identity
		who.Peer[1] = byte(i)
		peer, err := client.Dial(t.Context(), server.Grant(who, addr), trackerAddr)
		if err != nil {
			t.Fatal(err)
		}
		peer.Write([]byte("hello"))
		tracker := <-accepted
		t.Cleanup(func() {
			peer.Close()
			tracker.Close()
		})
		peers = append(peers, peer)
		trackers = append(trackers, tracker)
	}
	return peers, trackers
}

// sendBulk writes zeros as a tracker writes a manifest, until the session ends.
func sendBulk(tracker *Conn) {
	for tracker.AwaitWindow(time.Time{}) == nil {
		if _, err := tracker.Write(make([]byte, min(tracker.PieceBytes(), 32<<10))); err != nil {
			return
		}
	}
}

// timeUrgentByte returns how long a byte takes to reach the last of a crowd, whose transfers began one by one a few seconds before.
func timeUrgentByte(t *testing.T, stagger time.Duration) (took time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		peers, trackers := connectOver(t, &slowLine{bytesPerS: 250_000, maxQueue: 250 * time.Millisecond}, 15)
		var readers sync.WaitGroup
		for i, peer := range peers {
			go sendBulk(trackers[i])
			go func() {
				for range ctxtime.Tick(t.Context(), wire.Heartbeat) {
					peer.Write([]byte("a heartbeat"))
				}
			}()
			readers.Go(func() {
				peer.SetReadDeadline(time.Now().Add(time.Minute))
				if _, err := bufio.NewReader(peer).ReadBytes('!'); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(stagger / time.Duration(1+i))
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		for _, tracker := range trackers {
			tracker.Write([]byte("!"))
		}
		readers.Wait()
		took = time.Since(began)
	})
	return took
}

func TestLittleBulkDataIsQueuedAheadOfAnUrgentByteOnACrowdedLine(t *testing.T) {
	const rounds = 20
	var took []time.Duration
	for i := range time.Duration(rounds) {
		took = append(took, timeUrgentByte(t, i*25*time.Millisecond))
	}
	// Timeouts have jitter, so only the median is steady. It is about 2 s.
	if median := slices.Sorted(slices.Values(took))[rounds/2]; median > 3500*time.Millisecond {
		t.Errorf("the last peer had the byte after %v", took)
	}
}
