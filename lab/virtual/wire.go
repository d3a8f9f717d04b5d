//go:build linux

package virtual

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"github.com/kestrel-commons/kestrel/lab/packetlink"
)

const (
	mtuBytes        = 1500
	udpHeaderBytes  = 28
	maxPayloadBytes = mtuBytes - udpHeaderBytes
)

// An envelope says where a packet goes, and when.
type envelope struct {
	// due is when the packet reaches the receiver's queue, and after that when it has left the queue.
	due    time.Duration
	from   endpoint
	to     int32
	toPort uint16
	isTCP  bool
	// length counts the bytes that the packet holds. Its payload is less than that if it is TCP's.
	length, payloadBytes, wireBytes uint16
}

// A parcel is a packet in an arena, where its bytes follow it.
type parcel struct {
	envelope
	// previous is the offset of the parcel that was left for the same receiver before this one, or zero.
	previous int
}

const parcelBytes = int(unsafe.Sizeof(parcel{}))

// A packet has been taken from an arena by its receiver.
type packet struct {
	envelope
	buffer [maxPayloadBytes]byte
}

func (k *packet) bytes() []byte { return k.buffer[:k.length] }

// A wire is one node's link: it sends through the uplink, and receives through the downlink.
type wire struct {
	*shared
	id   int
	site *site

	// The part of this window's arena from offset to end is the node's to fill.
	offset, end int
	// coming holds the packets that have yet to reach the downlink's queue, and queued those that have yet to leave it.
	coming []*packet
	queued queue[*packet]
	spare  []*packet
	// guests holds the packets that other nodes send through this one's uplink, until they are due at its queue.
	guests []*packet
	// senderEnds, which has an entry for each node, and offsets are the memory of bySender.
	senderEnds, offsets []int
}

// send puts a packet that consists of head and body through the uplink, and leaves it for its receiver.
func (w *wire) send(e envelope, to int32, head, body []byte, now time.Duration) {
	e.to = to
	if owner := w.site.uplinkOf; int(owner) != w.id && to != owner {
		// Only its owner may touch a queue, and it learns of the packet a window later.
		e.due = now + 2*w.site.up.Delay
		w.leave(e, owner, head, body)
		return
	}
	w.sendGuests(now)
	w.transmit(e, head, body, now)
}

// sendGuests puts the guests that are due by now through the uplink.
func (w *wire) sendGuests(now time.Duration) {
	for len(w.guests) > 0 && w.guests[0].due <= now {
		k := w.guests[0]
		w.guests = w.guests[1:]
		w.transmit(k.envelope, nil, k.bytes(), max(k.due, w.from))
		w.recycle(k)
	}
}

func (w *wire) transmit(e envelope, head, body []byte, now time.Duration) {
	up := &w.site.up
	if w.site.carries(&e) && up.Admit(int(e.wireBytes), now, now) && e.to != nowhere {
		e.due = up.Free + up.Delay
		w.leave(e, e.to, head, body)
	}
}

// leave puts a packet in a node's inbox.
func (w *wire) leave(e envelope, node int32, head, body []byte) {
	receiver := &w.sites[node]
	e.length = uint16(len(head) + len(body))
	arena := w.arenas[w.window%2]
	offset := w.reserve(parcelBytes + int(e.length))
	copy(arena[offset+parcelBytes:], head)
	copy(arena[offset+parcelBytes+len(head):], body)
	p := at[parcel](arena, offset)
	p.envelope = e
	for inbox := &receiver.inboxes[w.window%2]; ; {
		p.previous = int(inbox.Load())
		if inbox.CompareAndSwap(uint64(p.previous), uint64(offset)) {
			return
		}
	}
}

// reserve returns the offset of some bytes in this window's arena. It is never zero.
func (w *wire) reserve(bytes int) (offset int) {
	if w.offset+bytes > w.end {
		w.offset = int(w.arenaUsed.Add(blockBytes))
		w.end = w.offset + blockBytes
	}
	offset = w.offset
	w.offset += roundUp(bytes, 8)
	return offset
}

// beginWindow takes the packets that were sent in the last window, and puts those that arrive in this one through the downlink.
func (w *wire) beginWindow() {
	w.offset = 0
	w.end = 0
	w.collect()
	arrived := 0
	for ; arrived < len(w.coming) && w.coming[arrived].due < w.until; arrived++ {
		k := w.coming[arrived]
		sender := int(k.from.node)
		if !w.isReachedBy(sender) || !w.site.carries(&k.envelope) || !w.site.down.Admit(int(k.wireBytes), k.due, k.due) {
			w.recycle(k)
			continue
		}
		k.due = w.site.down.Free
		packetlink.Count(&w.sites[sender].meter, &w.site.meter, w.site.isChatter, int(k.payloadBytes), int(k.payloadBytes))
		w.queued.push(k)
	}
	w.coming = slices.Delete(w.coming, 0, arrived)
}

func (w *wire) collect() {
	last := (w.window - 1) % 2
	newest := int(w.site.inboxes[last].Load())
	if newest == 0 {
		return
	}
	arena := w.arenas[last]
	for _, offset := range w.bySender(arena, newest) {
		k := w.newPacket()
		k.envelope = at[parcel](arena, offset).envelope
		copy(k.bytes(), arena[offset+parcelBytes:])
		if int(k.to) != w.id {
			w.guests = append(w.guests, k)
			continue
		}
		// This delay comes before the queue, which changes no packet's fate, and makes a window twice as long.
		k.due += w.site.down.Delay
		w.coming = append(w.coming, k)
	}
	slices.SortFunc(w.coming, byDue)
	slices.SortFunc(w.guests, byDue)
}

func byDue(a, b *packet) int { return cmp.Compare(a.due, b.due) }

// endWindow sends the guests that were due in this window, and returns when the link next has work.
func (w *wire) endWindow() (next time.Duration) {
	w.sendGuests(w.until - 1)
	next = never
	for _, waiting := range [][]*packet{w.coming, w.guests} {
		if len(waiting) > 0 {
			next = min(next, waiting[0].due)
		}
	}
	return next
}

// bySender returns the offsets of an inbox's parcels, sorted by their senders. How those were interleaved depends on
// the cores. It is a counting sort, because even the depth of another's recursion would keep a run from repeating.
func (w *wire) bySender(arena []byte, newest int) []int {
	ends := w.senderEnds
	clear(ends)
	for offset := newest; offset != 0; offset = at[parcel](arena, offset).previous {
		ends[at[parcel](arena, offset).from.node]++
	}
	for id := 1; id < len(ends); id++ {
		ends[id] += ends[id-1]
	}
	parcels := ends[len(ends)-1]
	w.offsets = slices.Grow(w.offsets[:0], parcels)[:parcels]
	for offset := newest; offset != 0; offset = at[parcel](arena, offset).previous {
		end := &ends[at[parcel](arena, offset).from.node]
		*end--
		w.offsets[*end] = offset
	}
	return w.offsets
}

func (w *wire) isReachedBy(sender int) bool {
	return w.sites[sender].side.Load() == w.site.side.Load() && w.unpunchable[w.id*w.nodes+sender] == 0
}

func (w *wire) newPacket() *packet {
	if len(w.spare) == 0 {
		return new(packet)
	}
	k := w.spare[len(w.spare)-1]
	w.spare = w.spare[:len(w.spare)-1]
	return k
}

func (w *wire) recycle(k *packet) { w.spare = append(w.spare, k) }

// A queue is first in, first out. It keeps its memory.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) all() []T    { return q.items[q.head:] }
func (q *queue[T]) length() int { return len(q.items) - q.head }

func (q *queue[T]) push(items ...T) {
	if len(q.items)+len(items) > cap(q.items) && q.head >= q.length() {
		q.items = q.items[:copy(q.items, q.all())]
		q.head = 0
	}
	q.items = append(q.items, items...)
}

func (q *queue[T]) drop(count int) { q.head += count }

func (q *queue[T]) pop() T {
	q.head++
	return q.items[q.head-1]
}
