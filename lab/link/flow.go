//go:build linux

package link

import "time"

// flow is one direction of a connection, while it has parcels under way.
type flow struct {
	flowID
	route route

	parcels []transit
	sent    int     // parcels[:sent] have left, and are crossing the delay
	queued  float64 // the cost of what has not

	bytesPerS float64       // in the last step
	warmBytes float64       // sent since the connection was last cold
	blocked   bool          // the writer waits for room
	waiting   bool          // it is counted among the waiting connections of the nodes on its route
	closing   bool          // its last parcel is among parcels
	free      time.Duration // nothing leaves before this
}

type flowID struct {
	conn uint64
	from int32
}

// transit is a parcel on its way.
type transit struct {
	size size
	end  int64
	left float64       // of its cost
	at   time.Duration // when it was written; once sent, when it arrives
}

func (f *flow) add(p parcel, cost float64) {
	if f.sent == len(f.parcels) {
		f.free = max(f.free, p.at)
		f.warmBytes = float64(p.warm)
	}
	f.parcels = append(f.parcels, transit{size: p.size, end: p.end, left: cost, at: p.at})
	f.queued += cost
	f.blocked = f.blocked || p.blocked
	f.closing = f.closing || p.last
}

// send moves so many bytes off the queue, at f.bytesPerS, by now at the latest.
// Each parcel that they complete arrives delay later.
func (f *flow) send(bytes float64, now, delay time.Duration) {
	const crumb = 1e-3 // of a byte, left by rounding
	f.queued -= bytes
	for ; f.sent < len(f.parcels); f.sent++ {
		t := &f.parcels[f.sent]
		if t.left > bytes+crumb {
			t.left -= bytes
			f.free = now
			return
		}
		bytes -= t.left
		f.free = max(t.at, min(now, max(f.free, t.at)+transferTime(t.left, f.bytesPerS)))
		t.at = f.free + delay
	}
	f.queued = 0
}

// hold keeps the flow still until now.
func (f *flow) hold(now time.Duration) {
	f.bytesPerS = 0
	f.free = max(f.free, now)
	for i := range f.parcels[:f.sent] {
		f.parcels[i].at = max(f.parcels[i].at, now)
	}
}

// arrivals counts the parcels that have arrived by then.
func (f *flow) arrivals(then time.Duration) (n int) {
	for n < f.sent && f.parcels[n].at <= then {
		n++
	}
	return n
}

// forget removes the first n parcels.
func (f *flow) forget(n int) {
	f.parcels = f.parcels[:copy(f.parcels, f.parcels[n:])]
	f.sent -= n
}

// drop loses all that is under way.
func (f *flow) drop() {
	f.parcels = f.parcels[:0]
	f.sent = 0
	f.queued = 0
	f.blocked = false
	f.closing = false
}

// transferTime returns how long so many bytes take, and at most an hour.
func transferTime(bytes, bytesPerS float64) time.Duration {
	if bytes <= 0 {
		return 0
	}
	return time.Duration(min(bytes/bytesPerS, time.Hour.Seconds()) * float64(time.Second))
}
