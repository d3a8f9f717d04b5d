package tracker

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// busySeedShare is the share of their uplinks from which the seeds count as busy.
const busySeedShare = 0.8

// claims sums up what the peers say that they are doing. The tracker's lock must be held.
func (t *Tracker) claims() (sum wire.Claims) {
	var lateMs []int64
	var donorsSpare, seedsSpare, seedsSent int64
	for _, s := range t.sessions {
		if s.peer.Quiet() || !s.activity.Stated {
			continue
		}
		sentBytesPerS := min(s.activity.SentBytesPerS, maxBelievedBytes)
		sum.SentBytesPerS += sentBytesPerS
		// A chatter may have nothing that others want, so its idle uplink would hide a shortage.
		switch spare := max(min(s.peer.UpBytesPerS, maxBelievedBytes)-sentBytesPerS, 0); s.peer.Role {
		case wire.Donor:
			donorsSpare += spare
		case wire.Seed:
			seedsSpare += spare
			seedsSent += sentBytesPerS
		}
		if s.activity.ChatWaits && s.peer.Role == wire.Chatter {
			lateMs = append(lateMs, s.activity.LateMs)
		}
	}
	sum.WaitingChats = len(lateMs)
	sum.UpBytesPerS = sum.SentBytesPerS + seedsSpare
	// Chats turn to a seed only for what donors do not give them. So if they wait for a busy seed, idle donors lack what is wanted.
	seedsAreBusy := seedsSent > 0 && float64(seedsSent) >= busySeedShare*float64(seedsSent+seedsSpare)
	if !seedsAreBusy || sum.WaitingChats == 0 {
		sum.UpBytesPerS += donorsSpare
	}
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

// Gifts returns what each enrolled donor gives, those who are online first. Of a batch of invites, it knows only those. It is for the
// operator's eyes only.
func (t *Tracker) Gifts() (gifts []wire.Gift) {
	signed := t.cfg.Metadata.Catalog()
	online := make(map[catalog.Key]bool)
	t.mu.Lock()
	for _, s := range t.sessions {
		if s.peer.Counted() && s.peer.Enrolled() {
			invite := signed.Credential(s.peer.ID, catalog.Key(s.conn.Ticket()))
			online[invite] = true
			gifts = append(gifts, wire.Gift{
				Invite: invite, Online: true, DiskBytes: s.peer.DiskBytes, HeldBytes: max(s.peer.DiskBytes-s.peer.FreeBytes, 0), SentBytes: s.activity.SentBytes,
			})
		}
	}
	t.mu.Unlock()
	for _, invite := range signed.ValidEnrolled() {
		if !online[invite] && signed.Batches[invite] == 0 {
			gifts = append(gifts, wire.Gift{Invite: invite})
		}
	}
	return gifts[:min(len(gifts), wire.MaxGifts)]
}
