// Package limits keeps a volunteer's nodes within the limits that their owner has set, and counts their traffic.
//
// A node leaves the swarm altogether during its quiet hours, after it has used its monthly cap, and while its owner
// has paused it. If it stayed and refused to send, the trackers would go on counting copies that nobody can fetch.
package limits

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// checkEvery is how often the traffic is counted. A node can exceed its monthly cap by what it moves in this time.
	checkEvery = time.Second
	// saveEvery is how often the counts are written to the disk. A crash loses the count of at most this much time.
	saveEvery = time.Minute
	// saveShare makes the counts be written sooner on a fast link: whenever this share of the monthly cap is unsaved.
	saveShare = 0.01
)

// Limits are the limits that a volunteer has set. For each cap, zero means no cap.
type Limits struct {
	// Disk caps the donor's slices and Cache caps the chatter's. Headroom is how much of the disk both leave free.
	Disk, Cache, Headroom  units.Bytes
	MaxUpload, MaxDownload units.BytesPerS
	// MonthlyCap caps the bytes sent and received together in a calendar month of local time.
	MonthlyCap units.Bytes
	// QuietHours are the times of day at which the nodes move no data.
	QuietHours Hours
	// Paused and Offline both stop all traffic. A node that starts with Offline also listens only on loopback.
	Paused, Offline bool
	// NoIdleFetch stops all fetching in the background. NoFill stops only fetching the rest of a model that the user
	// has not asked for in full.
	NoIdleFetch, NoFill bool
}

// For returns the limits of the node in the given role, when monthBytes have been sent and received this month.
func (l Limits) For(role wire.Role, monthBytes int64) node.Limits {
	disk := l.Cache
	if role == wire.Donor {
		disk = l.Disk
	}
	return node.Limits{
		DiskBytes: int64(disk), HeadroomBytes: int64(l.Headroom),
		UpBytesPerS: int64(l.MaxUpload), DownBytesPerS: int64(l.MaxDownload),
		IdleHalted: l.idleHaltReason(monthBytes), NoFill: l.NoFill,
	}
}

// idleHaltReason returns the reason why nothing may be fetched in the background, or "" if that is allowed.
func (l Limits) idleHaltReason(monthBytes int64) string {
	switch {
	case l.NoIdleFetch:
		return "the setting no-idle-fetch forbids downloads in the background"
	case l.MonthlyCap > 0 && monthBytes >= int64(l.MonthlyCap)/5*4:
		return "80% of this month's traffic limit (monthly-cap) is used, and the rest is kept for chats"
	}
	return ""
}

// pauseReason returns the reason why the nodes may not use the network, or "" if they may.
func (l Limits) pauseReason(now time.Time, monthBytes int64) string {
	switch {
	case l.Offline:
		return "Kestrel is set to be offline"
	case l.Paused:
		return "Kestrel is paused until `kestrel resume`"
	case l.MonthlyCap > 0 && monthBytes >= int64(l.MonthlyCap):
		return fmt.Sprintf("Kestrel has used its monthly-cap of %s, and has stopped all traffic until next month", l.MonthlyCap)
	case l.QuietHours.Contain(now):
		return fmt.Sprintf("Kestrel has stopped all traffic for its quiet-hours, %s", l.QuietHours)
	}
	return ""
}

// Subject is the part of a node that an Enforcer uses.
type Subject interface {
	SetLimits(node.Limits)
	SetPaused(reason string)
	Traffic() (sentBytes, receivedBytes int64)
}

// member is a node that an Enforcer controls.
type member struct {
	Subject
	role wire.Role
	// sentBytes and receivedBytes are how much of the node's traffic has been added to the ledger.
	sentBytes, receivedBytes int64
}

// Enforcer applies Limits to the nodes of one process. It is safe for concurrent use.
type Enforcer struct {
	path    string
	log     *slog.Logger
	stop    context.CancelFunc
	running sync.WaitGroup
	// otherLedgers are the files in which the machine's other processes count their traffic.
	otherLedgers []string
	// unreadable is why the count could not be read under a monthly cap, or nil. The file is then left for its owner to delete.
	unreadable error
	// store writes a ledger to its file.
	store func(*ledger, string) error

	mu sync.Mutex
	// saved is the ledger as it is on the disk.
	saved   ledger
	limits  Limits
	ledger  ledger
	members []member
	// othersBytes is this month's traffic in otherLedgers. It is read only while there is a monthly cap.
	othersBytes int64
	// othersUnread is why othersBytes may be too low, or nil.
	othersUnread error
	up, down     sharedCap
	upOverhead   overheadShare
	// saveFailed means that the last attempt to save the ledger failed.
	saveFailed bool
	// reason says why the nodes are paused, or is empty if they are not.
	reason string
	// idleHalted says why the nodes may not fetch in the background, or is empty if they may.
	idleHalted string
}

// Open starts an Enforcer that keeps its counts in the file at ledgerPath. The caller must have locked the data
// folder. The counts in otherLedgers are those of the machine's other processes, which share the monthly cap.
func Open(ledgerPath string, l Limits, log *slog.Logger, otherLedgers ...string) *Enforcer {
	book, err := readLedger(ledgerPath)
	if l.MonthlyCap == 0 {
		err = nil // Counting from zero again can exceed no cap.
	}
	ctx, stop := context.WithCancel(context.Background())
	e := &Enforcer{path: ledgerPath, otherLedgers: otherLedgers, log: log, stop: stop, store: (*ledger).save, saved: book, limits: l, ledger: book, unreadable: err}
	e.up = newSharedCap("up", ledgerPath, otherLedgers, book.SentBytes)
	e.down = newSharedCap("down", ledgerPath, otherLedgers, book.ReceivedBytes)
	if l.MonthlyCap > 0 {
		// No traffic may begin before it is known that its count can be saved.
		e.ledger.add(time.Now(), 0, 0)
		e.write(e.ledger)
	}
	e.check()
	e.running.Go(func() { e.run(ctx) })
	return e
}

// Close saves the counts of traffic. Close the nodes first, so that all their traffic is counted.
func (e *Enforcer) Close() {
	e.stop()
	e.running.Wait()
	e.check()
	e.up.announce(false)
	e.down.announce(false)
	e.save()
}

// run checks the limits until ctx ends. Another goroutine saves the count, so that a slow disk lifts no limit.
func (e *Enforcer) run(ctx context.Context) {
	due := make(chan struct{}, 1)
	defer close(due)
	e.running.Go(func() {
		for range due {
			e.save()
		}
	})
	checks := time.Tick(checkEvery)
	saves := time.Tick(saveEvery)
	for {
		select {
		case <-ctx.Done():
			return
		case <-saves:
		case <-checks:
			if changed := e.check(); !changed && !e.mustSave() {
				continue
			}
		}
		select {
		case due <- struct{}{}:
		default:
		}
	}
}

// StartDonor starts a donor under the limits, which replace those in cfg.
func (e *Enforcer) StartDonor(ctx context.Context, cfg node.Config) (*node.Donor, error) {
	donor, err := node.StartDonor(ctx, e.limit(cfg, wire.Donor))
	if err == nil {
		e.Add(donor, wire.Donor)
	}
	return donor, err
}

// StartChatter starts a chatter under the limits, which replace those in cfg.
func (e *Enforcer) StartChatter(ctx context.Context, cfg node.Config) (*node.Chatter, error) {
	chatter, err := node.StartChatter(ctx, e.limit(cfg, wire.Chatter))
	if err == nil {
		e.Add(chatter, wire.Chatter)
	}
	return chatter, err
}

// limit returns cfg with the limits that now apply to a node in the given role.
func (e *Enforcer) limit(cfg node.Config, role wire.Role) node.Config {
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.limitsFor(role)
	cfg.DiskBytes = l.DiskBytes
	cfg.HeadroomBytes = l.HeadroomBytes
	cfg.UpBytesPerS = l.UpBytesPerS
	cfg.DownBytesPerS = l.DownBytesPerS
	cfg.Paused = e.reason
	cfg.Offline = e.limits.Offline
	if e.limits.Offline {
		// An offline node listens only on loopback, so that it never sends even a refusal to another machine.
		cfg.Listen = "127.0.0.1:0"
	}
	return cfg
}

// limitsFor returns the limits that now apply to a node in the given role. The caller must hold e.mu.
func (e *Enforcer) limitsFor(role wire.Role) node.Limits {
	l := e.limits.For(role, e.monthBytes())
	l.UpBytesPerS = e.upOverhead.leftOf(e.up.share(e.limits.MaxUpload))
	l.DownBytesPerS = e.down.share(e.limits.MaxDownload)
	return l
}

// Add puts a running node under the limits.
func (e *Enforcer) Add(s Subject, role wire.Role) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.members = append(e.members, member{Subject: s, role: role})
	// Apply the owner's limits to the new node again, since they may have changed while it was starting.
	s.SetLimits(e.limitsFor(role))
	s.SetPaused(e.reason)
}

// Set replaces the limits. They apply when it returns, except that deleting slices to meet a lower disk cap may take a
// minute.
func (e *Enforcer) Set(l Limits) {
	e.mu.Lock()
	e.limits = l
	e.apply()
	e.mu.Unlock()
	e.check()
}

// apply passes the current limits to every node. The caller must hold e.mu.
func (e *Enforcer) apply() {
	e.idleHalted = e.limits.idleHaltReason(e.monthBytes())
	for _, m := range e.members {
		m.SetLimits(e.limitsFor(m.role))
	}
}

// check counts the latest traffic, and reports whether it has had to pause or resume the nodes.
func (e *Enforcer) check() (changed bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	e.ledger.add(now, 0, 0)
	if e.limits.MonthlyCap > 0 {
		if others, err := sumLedgers(e.otherLedgers, now); !isPassing(err) {
			e.othersBytes = others.Bytes
			e.othersUnread = err
		}
	}
	for i := range e.members {
		m := &e.members[i]
		sentBytes, receivedBytes := m.Traffic()
		e.ledger.add(now, sentBytes-m.sentBytes, receivedBytes-m.receivedBytes)
		m.sentBytes = sentBytes
		m.receivedBytes = receivedBytes
	}

	upChanged := e.up.update(now, e.ledger.SentBytes, e.limits.MaxUpload)
	if e.up.measuredAt.Equal(now) && !upChanged {
		upChanged = e.upOverhead.follow(e.up.bytesPerS, e.up.share(e.limits.MaxUpload))
	}
	downChanged := e.down.update(now, e.ledger.ReceivedBytes, e.limits.MaxDownload)
	if upChanged || downChanged || e.limits.idleHaltReason(e.monthBytes()) != e.idleHalted {
		e.apply()
	}
	reason := cmp.Or(e.limits.pauseReason(now, e.monthBytes()), e.uncountedReason())
	if reason == e.reason {
		return false
	}
	e.reason = reason
	for _, m := range e.members {
		m.SetPaused(reason)
	}
	e.log.Info(cmp.Or(reason, "Kestrel's pause has ended, and it is back in the swarm"))
	return true
}

// monthBytes returns the whole machine's traffic in this month. The caller must hold e.mu.
func (e *Enforcer) monthBytes() int64 { return e.ledger.Bytes + e.othersBytes }

// uncountedReason returns a reason to pause if there is a monthly cap, and the count cannot be read or saved. Going on could
// exceed that cap, which may cost the owner money. Otherwise it returns "". The caller must hold e.mu.
func (e *Enforcer) uncountedReason() string {
	if e.limits.MonthlyCap > 0 && e.unreadable != nil {
		return fmt.Sprintf("Kestrel has stopped all traffic until its next start, because it %v", e.unreadable)
	}
	if e.limits.MonthlyCap == 0 || !e.saveFailed {
		return e.limits.unreadReason(e.othersUnread)
	}
	return fmt.Sprintf("Kestrel cannot save its count for monthly-cap in %s, and has stopped all traffic until it can; "+
		"there may be no room on this disk", filepath.Dir(e.path))
}

// mustSave reports whether the monthly cap needs the ledger to be saved now.
func (e *Enforcer) mustSave() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	muchIsUnsaved := float64(e.ledger.Bytes-e.saved.Bytes) > saveShare*float64(e.limits.MonthlyCap)
	return e.limits.MonthlyCap > 0 && (muchIsUnsaved || e.saveFailed)
}

func (e *Enforcer) save() {
	e.mu.Lock()
	book := e.ledger
	isSaved := book == e.saved && !e.saveFailed
	e.mu.Unlock()
	if !isSaved {
		e.write(book)
	}
}

func (e *Enforcer) write(book ledger) {
	if e.unreadable != nil {
		return
	}
	err := e.store(&book, e.path)
	e.mu.Lock()
	defer e.mu.Unlock()
	if err == nil {
		e.saved = book
	} else if !e.saveFailed {
		e.log.Warn("cannot save the count of this month's traffic, so a restart may lose some of it", "error", err)
	}
	e.saveFailed = err != nil
}

// Status describes a volunteer's traffic, as of the last second.
type Status struct {
	Totals
	MonthBytes      int64 `json:"month_bytes"`
	MonthlyCapBytes int64 `json:"monthly_cap_bytes"`
	// Paused says why the nodes are paused, or is empty if they are not.
	Paused string `json:"paused"`
}

// Status returns the counts of traffic, and whether the nodes are paused.
func (e *Enforcer) Status() Status {
	e.mu.Lock()
	defer e.mu.Unlock()
	status := e.limits.status(e.ledger, e.otherLedgers, time.Now())
	status.Paused = cmp.Or(status.Paused, e.uncountedReason())
	return status
}

// ReadStatus is like Enforcer.Status, for a data folder on which nothing is running.
func ReadStatus(ledgerPath string, l Limits, otherLedgers ...string) (Status, error) {
	book, err := readLedger(ledgerPath)
	book.add(time.Now(), 0, 0)
	status := l.status(book, otherLedgers, time.Now())
	status.Paused = cmp.Or(status.Paused, l.unreadReason(err))
	return status, err
}

func (l Limits) status(book ledger, otherLedgers []string, now time.Time) Status {
	others, err := sumLedgers(otherLedgers, now)
	book.include(others)
	return Status{book.Totals, book.Bytes, int64(l.MonthlyCap), cmp.Or(l.pauseReason(now, book.Bytes), l.unreadReason(err))}
}
