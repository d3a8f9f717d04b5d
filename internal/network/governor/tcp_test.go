package governor

import (
	"cmp"
	"math"
	"time"
)

// A tcpUpload is a housemate's upload over TCP, with CUBIC congestion control as in RFC 9438.
type tcpUpload struct {
	w         *world
	from      *end
	roundTrip time.Duration

	// window, peak and reno are window sizes in packets.
	window, peak, reno float64
	flying             int
	cutAt              time.Duration
	stopped            bool
	// maxWindow is the limit that the receiver sets, in packets, or zero for none.
	maxWindow float64
}

const cubicScale, cubicCut = 0.4, 0.7

// tcpUpload starts a housemate's TCP upload from a home. The bytes that arrive are counted at from.other.
func (w *world) tcpUpload(home *node) *tcpUpload {
	far := w.node(Polite, 1000, 1000)
	from := &end{node: home, other: &end{node: far}}
	u := &tcpUpload{w: w, from: from, roundTrip: 2 * (home.delay + far.delay), window: 10}
	u.send()
	return u
}

func (u *tcpUpload) send() {
	for w := u.w; !u.stopped && float64(u.flying) < min(u.window, cmp.Or(u.maxWindow, u.window)); u.flying++ {
		sent := w.now
		w.carry(u.from, packetBytes, func() {
			u.from.other.got += packetBytes
			w.at(w.now+u.roundTrip/2, u.acknowledged)
		}, func() {
			w.at(w.now+u.roundTrip+u.from.node.up.buffer, func() { u.lost(sent) })
		})
	}
}

func (u *tcpUpload) acknowledged() {
	u.flying--
	if u.peak == 0 {
		u.window++
	} else {
		since := (u.w.now - u.cutAt).Seconds() - math.Cbrt(u.peak*(1-cubicCut)/cubicScale)
		u.reno += 3 * (1 - cubicCut) / (1 + cubicCut) / u.window
		u.window += clamp(max(u.peak+cubicScale*since*since*since, u.reno)-u.window, 0, u.window/2) / u.window
	}
	u.send()
}

func (u *tcpUpload) lost(sent time.Duration) {
	u.flying--
	if sent >= u.cutAt {
		u.peak = u.window
		u.cutAt = u.w.now
		u.window = max(2, u.window*cubicCut)
		u.reno = u.window
	}
	u.send()
}

// mbitIn runs the world for span, and returns the upload's rate meanwhile.
func (u *tcpUpload) mbitIn(span time.Duration) float64 {
	u.from.other.got = 0
	u.w.run(span)
	return mbitTo([]*end{u.from.other}, span)
}
