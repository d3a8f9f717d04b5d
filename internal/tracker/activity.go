package tracker

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// claims sums up what the peers say that they are doing. The tracker's lock must be held.
func (t *Tracker) claims() (sum wire.Claims) {
	var lateMs []int64
	for _, s := range t.sessions {
		if s.peer.Quiet() || !s.activity.Stated {
			continue
		}
		sentBytesPerS := min(s.activity.SentBytesPerS, maxBelievedBytes)
		sum.SentBytesPerS += sentBytesPerS
		usableBytesPerS := sentBytesPerS
		// A chatter may have nothing that others want, so its idle uplink would hide a shortage.
		if s.peer.Role != wire.Chatter {
			usableBytesPerS = max(min(s.peer.UpBytesPerS, maxBelievedBytes), sentBytesPerS)
		}
		sum.UpBytesPerS += usableBytesPerS
		if s.activity.ChatWaits && s.peer.Role == wire.Chatter {
			lateMs = append(lateMs, s.activity.LateMs)
		}
	}
	sum.WaitingChats = len(lateMs)
	if len(lateMs) > 0 {
		slices.Sort(lateMs)
		sum.MedianLateMs = lateMs[len(lateMs)/2]
		sum.P99LateMs = lateMs[len(lateMs)*99/100]
	}
	return sum
}

// SeedBytesPerS returns how fast the operator's seeds say that they are sending.
func (t *Tracker) SeedBytesPerS() (total int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for p := range t.index.Seeds() {
		total += min(t.sessions[p.ID].activity.SentBytesPerS, maxBelievedBytes)
	}
	return total
}

// Gifts returns what each enrolled donor gives, in the catalogue's order. It is for the operator's eyes only.
func (t *Tracker) Gifts() []wire.Gift {
	signed := t.cfg.Metadata.Catalog()
	enrolled := signed.ValidEnrolled()
	gifts := make([]wire.Gift, len(enrolled))
	byInvite := make(map[catalog.Key]*wire.Gift, len(enrolled))
	for i, invite := range enrolled {
		gifts[i].Invite = invite
		byInvite[invite] = &gifts[i]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range t.sessions {
		if gift := byInvite[signed.Credential(s.peer.ID, catalog.Key(s.conn.Ticket()))]; gift != nil && s.peer.Counted() {
			gift.Online = true
			gift.DiskBytes = s.peer.DiskBytes
			gift.HeldBytes = max(s.peer.DiskBytes-s.peer.FreeBytes, 0)
			gift.SentBytes = s.activity.SentBytes
		}
	}
	return gifts
}
