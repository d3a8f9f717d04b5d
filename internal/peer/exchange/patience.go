package exchange

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// DefaultPatience is how long a Fetch may go without a verified chunk before it fails.
const DefaultPatience = 60 * time.Second

const (
	// patienceTicks is how many timer ticks make up the time for which a fetch waits without progress before it fails. A machine
	// that was asleep or paused sees only one tick for all that time, so it does not give up the moment that it wakes.
	patienceTicks = 30
	// busyTicks is how long after the last chunk a seed's "busy" still extends a fetch's deadline. By default it is 240 s.
	busyTicks = 4 * patienceTicks
	// capChunks is how many chunks' time at the owner's download cap may be spent waiting for that cap, after the last
	// verified chunk, without counting against a fetch. More is allowed if more than that was owed at the time.
	capChunks = 4
	// hurryTicks is how long a chat may receive nothing before its slices go ahead of other chats'. By default it is 20 s.
	hurryTicks = patienceTicks / 3
	// lookupTicks is how often a fetch that hears from no source may look its slices up despite a pause. By default it is 10 s.
	lookupTicks = hurryTicks / 2
	// relayTicks is how much longer a fetch waits, once its last resort has been a relay. By default it is 12 s.
	relayTicks = patienceTicks / 5
	// searchTicks is how long a fetch looks for a source, however long its caller has waited already. By default it is 6 s.
	searchTicks = patienceTicks / 10
	// maxWebWait is how long after its last chunk a pull still waits out a web server's limit. The hub's lasts five minutes.
	maxWebWait = 10 * time.Minute
	// minWebBytesPerS is the least rate at which a web server is given the time to send a whole slice. It is 1 Mbit/s.
	minWebBytesPerS = 125_000
)

// patience is the set of timers that decides when a fetch that makes no progress gives up.
type patience struct {
	// sinceBytes counts the ticks since any bytes arrived, whether they could be verified yet or not.
	sinceBytes int
	// sinceChunk counts the ticks since a verified chunk arrived.
	sinceChunk int
	// sinceProgress counts the ticks since a verified chunk arrived, or a seed's "busy" extended the deadline.
	sinceProgress int
	// trickledTicks counts the ticks that a seed's slow chunk has taken off sinceProgress, since its last "busy".
	trickledTicks int
	// chunkBegun means that a part of a chunk has come from a peer since the last whole one.
	chunkBegun bool
	// webTicks is how much longer than usual the fetch waits for a slice that a web server is sending.
	webTicks int
	// webBegun means that a part of a slice has come from a web server since the last verified chunk.
	webBegun bool
	// underCap is the time since a verified chunk arrived that did not count, because the download cap held asks back.
	underCap time.Duration
	// owedBytes is the debt to the download cap at the first tick after a verified chunk.
	owedBytes float64
	// movedAt is when bytes last came, or were held back only by the download cap.
	movedAt time.Time
	// nodeBytes is how many bytes of chunks the whole node had received when suspectsThrottling last saw that change, and
	// nodeBytesAt is what sinceChunk was then.
	nodeBytes   int64
	nodeBytesAt int
	// suspected means that suspectsThrottling has returned true since the last verified chunk.
	suspected bool
	// triedRelay means that the deadline has been extended for a relay since the last verified chunk.
	triedRelay bool
	// earlierTicks is how long the caller had waited before the fetch began. See HavingWaited.
	earlierTicks int
}

type waitedKey struct{}

// HavingWaited returns a context whose fetches count some time as already spent, for as long as they know of no source and get no chunk.
func HavingWaited(ctx context.Context, waited time.Duration) context.Context {
	return context.WithValue(ctx, waitedKey{}, waited)
}

// ranOutEarlier reports whether the caller's earlier wait and the fetch's own make a whole patience.
func (p *patience) ranOutEarlier() bool {
	return p.earlierTicks > 0 && p.sinceProgress >= searchTicks && p.sinceProgress+p.earlierTicks > patienceTicks
}

func (p *patience) chunkCame() { *p = patience{movedAt: time.Now()} }

func (p *patience) chunkComing() {
	p.chunkBegun = true
	p.movedAt = time.Now()
}

// seemsUnheld reports whether nobody has so much as begun to send a chunk, for a quarter of the fetch's patience.
// That proves nothing while donors have lately delivered other slices, since a slow one may still be sending an earlier chunk.
func (p *patience) seemsUnheld(deliveredLately bool) bool {
	return !deliveredLately && !p.chunkBegun && p.sinceBytes >= patienceTicks/4
}

// suspectsThrottling reports, once, that for hurryTicks the node has had no chunk of any slice, and no seed has said that it is busy.
func (p *patience) suspectsThrottling(nodeBytes int64) bool {
	if nodeBytes != p.nodeBytes {
		p.nodeBytes = nodeBytes
		p.nodeBytesAt = p.sinceChunk
	}
	starved := min(p.sinceProgress+p.trickledTicks, p.sinceChunk-p.nodeBytesAt) >= hurryTicks
	if !starved || p.suspected {
		return false
	}
	p.suspected = true
	return true
}

// needsLookup reports, every lookupTicks, that neither a chunk nor a seed's "busy" has come for hurryTicks. A fetch of a model that is
// no longer listed gives up sooner than that, so it needs a lookup at every tick.
func (p *patience) needsLookup(listed bool) bool {
	return !listed || (p.sinceProgress >= hurryTicks && p.sinceProgress%lookupTicks == 0)
}

// mayTryRelay reports whether the node has had no chunk of any slice during a whole patience, and no relay has been tried.
func (p *patience) mayTryRelay() bool {
	return !p.triedRelay && p.sinceChunk-p.nodeBytesAt >= patienceTicks
}

func (p *patience) relayTried() {
	p.triedRelay = true
	p.sinceProgress -= relayTicks
}

// unverifiedCame notes bytes from a web server that cannot be verified yet. They do not reset the deadline, since a server could
// send wrong bytes for hours. But they show that the fetch is not stuck, and moving its other slices ahead would only keep this one
// from being finished.
func (p *patience) unverifiedCame() {
	p.sinceBytes = 0
	p.movedAt = time.Now()
}

// webSliceComing notes part of a slice from a web server, which may take the given time to be whole. That extends the deadline
// once, and only while bytes keep coming.
func (p *patience) webSliceComing(ticks int) {
	p.unverifiedCame()
	p.webTicks = max(p.webTicks, ticks)
	// An earlier debt, as for a manifest, must not use up the time that the slice's own chunks may wait for the cap.
	if !p.webBegun {
		p.webBegun = true
		p.underCap = 0
	}
}

// ticksForWebSlice returns how long a slice takes at minWebBytesPerS, or at half of the owner's cap if that is less. The other
// half is for whatever else is being downloaded.
func (x *Exchange) ticksForWebSlice(bytes int) int {
	bytesPerS := float64(minWebBytesPerS)
	if limit := x.cfg.Down.BytesPerS(); limit > 0 {
		bytesPerS = min(bytesPerS, float64(limit)/2)
	}
	return int(float64(bytes) / bytesPerS / x.cfg.Patience.Seconds() * patienceTicks)
}

// endWebExtensions takes back the time that fetches were given for a model's web server, once that has sent wrong bytes.
func (x *Exchange) endWebExtensions(model manifest.ModelID) {
	for ref := range x.waiting {
		if ref.Model == model {
			x.extendDeadlines(ref, func(p *patience) { p.webTicks = 0 })
		}
	}
}

func (p *patience) seedBusy() {
	if p.sinceChunk < busyTicks {
		p.sinceProgress = 0
		p.trickledTicks = 0
	}
}

// seedSending extends the deadline as seedBusy does. It does not allay suspectsThrottling, since throttled UDP trickles too.
func (p *patience) seedSending() {
	if p.sinceChunk < busyTicks {
		p.trickledTicks += p.sinceProgress
		p.sinceProgress = 0
	}
}

// webBusy extends the deadline of a fetch that has DefaultPatience, if the web server's stated wait ends soon enough.
func (p *patience) webBusy(wait time.Duration) {
	waited := time.Duration(p.sinceChunk) * DefaultPatience / patienceTicks
	if wait > 0 && waited+wait <= maxWebWait {
		p.sinceProgress = 0
	}
}

// waitsForCap reports whether a tick is not to count, because the owner's download cap keeps the node from asking
// for more. It adds the tick to those that have been excused.
func (p *patience) waitsForCap(tick time.Duration, limit schedule.DownloadCap, chunkBytes int) bool {
	heldBack := limit.BytesPerS > 0 && limit.DebtBytes > limit.BytesPerS*tick.Seconds()
	if p.sinceChunk == 0 && p.underCap == 0 {
		p.owedBytes = limit.DebtBytes
	}
	if !heldBack || (p.underCap+tick).Seconds() > max(p.owedBytes, capChunks*float64(chunkBytes))/limit.BytesPerS {
		return false
	}
	p.underCap += tick
	p.movedAt = time.Now()
	return true
}

// tick counts one tick, and reports whether patience has run out. The first tick after any progress comes early, so one extra is allowed.
func (p *patience) tick() (exhausted bool) {
	p.sinceBytes++
	p.sinceChunk++
	p.sinceProgress++
	if p.sinceBytes > patienceTicks {
		p.webTicks = 0
	}
	return p.sinceProgress > patienceTicks+p.webTicks
}

// extendDeadlines reports progress on a slice to the fetches that wait for it. Pulls and copies are queued behind every fetch
// that is at least as urgent, so that progress counts for them too. For a chat, only progress on its own slices counts.
// A pull whose slices nobody has is in no queue, and waits only while the rest of its own model comes.
func (x *Exchange) extendDeadlines(ref manifest.Ref, news func(*patience)) {
	for _, f := range x.waiting[ref] {
		news(&f.patience)
		for behind := range x.queued {
			isOwnModel := behind.unheld && behind.class == f.class && behind.model == ref.Model
			if isOwnModel || (behind.class >= f.class && !behind.unheld) {
				news(&behind.patience)
			}
		}
	}
}

// LastProgress returns when the download of any of some slices last moved, or the zero time if none has.
func (x *Exchange) LastProgress(refs ...manifest.Ref) (last time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, ref := range refs {
		for _, f := range x.waiting[ref] {
			if f.patience.movedAt.After(last) {
				last = f.patience.movedAt
			}
		}
	}
	return last
}

// queues reports whether fetches of a class wait their turn behind others.
func queues(class wire.Class) bool { return class != wire.ClassDemand }
