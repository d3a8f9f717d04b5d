// Command cable joins two new Ethernet devices by a long, fast link, on kernels that have no netem.
//
// Unlike the links of package kernel it takes a whole batch of packets for one, so it can carry 10 Gbit/s on about one core.
package main

import (
	"flag"
	"log"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxBatchBytes = 66 << 10
	// queueTime is how much the link's buffer holds.
	queueTime = 30 * time.Millisecond
	// maxBatches bounds the batches that are on their way in one direction.
	maxBatches = 1 << 16
)

type batch struct {
	bytes []byte
	due   time.Time
}

func main() {
	roundTrip := flag.Duration("rtt", 30*time.Millisecond, "the round trip")
	mbit := flag.Float64("mbit", 10_000, "the rate in each direction, in Mbit/s")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: cable [-rtt 30ms] [-mbit 10000] DEVICE DEVICE")
	}
	a := openTap(flag.Arg(0))
	b := openTap(flag.Arg(1))
	go carry(a, b, *roundTrip/2, *mbit*1e6/8)
	carry(b, a, *roundTrip/2, *mbit*1e6/8)
}

func openTap(name string) int {
	request, err := unix.NewIfreq(name)
	check(err)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	check(err)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	check(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	check(unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_USO4|unix.TUN_F_USO6))
	return fd
}

// carry copies what one device sends to the other, after the link's delay and queue. It drops what the queue has no room for.
func carry(from, to int, delay time.Duration, bytesPerS float64) {
	onTheWay := make(chan batch, maxBatches)
	// The ring is reused in order. It has room for a writer that is as late again as the link is long.
	ring := make([]byte, int(2*bytesPerS*(delay+queueTime).Seconds())+4*maxBatchBytes)
	var heldBytes atomic.Int64
	go func() {
		for b := range onTheWay {
			time.Sleep(time.Until(b.due))
			// A device that is down loses the batch, as a real one would.
			_, _ = unix.Write(to, b.bytes)
			heldBytes.Add(-int64(len(b.bytes)))
		}
	}()
	var free time.Time
	for at := 0; ; {
		if len(ring)-at < maxBatchBytes {
			at = 0
		}
		n, err := unix.Read(from, ring[at:at+maxBatchBytes])
		check(err)
		now := time.Now()
		queued := max(0, free.Sub(now))
		if queued > queueTime || int(heldBytes.Load()) > len(ring)-3*maxBatchBytes {
			continue
		}
		free = now.Add(queued + time.Duration(float64(n)/bytesPerS*float64(time.Second)))
		heldBytes.Add(int64(n))
		onTheWay <- batch{ring[at : at+n], free.Add(delay)}
		at += n
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
