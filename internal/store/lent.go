package store

import (
	"context"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// LentFiles lets a donor's store hold the slices in the files that the same owner's chatter has imported.
//
// Other donors rely on a donated copy, so it asks more than the chatter does. A slice is linked only once it has been read and
// synced here, and a file loses all of its links as soon as it is seen to change. Nothing is believed from an earlier run.
type LentFiles struct {
	// Swarm is the root key of the donor's swarm, and Donor is its id (mark.go). They must be set before the first Refresh.
	Swarm catalog.Key
	Donor wire.PeerID
	// Absent, if it is set, reports whether the donor can serve nobody just now, and so should leave its files to another.
	Absent func() bool

	store *Store
	// wanted reports whether the donor should hold a slice.
	wanted func(manifest.Hash) bool
	// allowed reports whether the owner lets the donor take anything more from the chatter.
	allowed func() bool

	// listing is held while loans is replaced, so that Await need not wait for mu.
	listing sync.Mutex
	// mu is held by Refresh.
	mu sync.Mutex
	// loans holds the chatter's imports, by the names of their index files.
	loans map[string]*loan
	// folder describes the chatter's folder as it was when loans was last complete.
	folder fs.FileInfo
}

// A loan is one of the chatter's imports.
type loan struct {
	theirs *linkTable
	// ours links the slices that were verified. It is nil if there are none.
	ours *linkTable
	// seen describes the files as they were when they were last looked at.
	seen []fs.FileInfo
	// tried holds the slices that have been read since the files last changed.
	tried map[manifest.Hash]bool
	// unsettled lists those of them that are not lent although no wrong byte was read. They are tried again at retryAt.
	unsettled []*linkedSlice
	retryAt   time.Time
	pause     time.Duration
	// marked holds the files open while this donor vouches for them (mark.go).
	marked []userFile
}

// NewLentFiles returns a LentFiles for a donor's store, and unlinks whatever an earlier run has left in that.
func NewLentFiles(s *Store, wanted func(manifest.Hash) bool, allowed func() bool) *LentFiles {
	l := &LentFiles{store: s, wanted: wanted, allowed: allowed}
	s.mu.Lock()
	leftovers := slices.Clone(s.Imports.tables)
	s.mu.Unlock()
	for _, table := range leftovers {
		l.unlink(table)
	}
	l.list()
	return l
}

// Follow calls Refresh once in each period, until ctx ends. It then unlinks everything, so that the donor's folder names no user's file.
func (l *LentFiles) Follow(ctx context.Context, period time.Duration) {
	for l.Refresh(ctx); ctxtime.Sleep(ctx, period); {
		l.Refresh(ctx)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loan := range l.loans {
		l.end(loan)
	}
}

// Await returns once it is settled whether the imported files supply some slices. It does not wait if none of them should.
func (l *LentFiles) Await(ctx context.Context, hashes []manifest.Hash) {
	imported := false
	l.listing.Lock()
	for _, loan := range l.loans {
		imported = imported || slices.ContainsFunc(hashes, func(h manifest.Hash) bool { return loan.theirs.byHash[h] != nil })
	}
	l.listing.Unlock()
	if imported {
		l.Refresh(ctx)
	}
}

// Refresh brings the store into line with the chatter's imports, and with the present state of their files. It returns once
// the store's watchers have been told.
func (l *LentFiles) Refresh(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.list()
	l.lookAtDrives()
	var settled []*loan
	for _, loan := range l.loans {
		if !l.endIfChanged(loan) {
			settled = append(settled, loan)
		}
	}
	for _, loan := range settled {
		if l.Absent != nil && l.Absent() {
			loan.unmark()
			continue
		}
		untried := func(link linkedSlice) bool { return !loan.tried[link.Hash] && l.wanted(link.Hash) }
		due := (slices.ContainsFunc(loan.theirs.Slices, untried) || l.worthRetrying(loan)) && l.allowed()
		if inUse := due || loan.ours != nil; inUse && !l.mark(loan) {
			l.end(loan)
		} else if due {
			l.verify(ctx, loan)
		}
	}
	l.store.Imports.Relink()                // A link that has failed for a passing reason is tried again.
	_ = l.store.watchers.awaitDelivery(ctx) // It fails only if ctx has ended.
}

// lookAtDrives gives the new loans their first look. It looks at all loans together, so that hung drives cost one wait between them.
func (l *LentFiles) lookAtDrives() {
	var looks sync.WaitGroup
	for _, loan := range l.loans {
		looks.Go(func() {
			if now := loan.theirs.drive.statAll(loan.theirs.Paths); loan.seen == nil {
				loan.seen = now
			}
		})
	}
	looks.Wait()
}

// list finds the chatter's imports, if its folder has changed.
func (l *LentFiles) list() {
	dir := l.store.opts.SiblingDir
	folder, _ := os.Stat(dir) // It is nil if the folder is missing.
	if sameVersion(folder, l.folder) {
		return
	}
	// A change in the same tick as the last one would leave the folder's time as it was.
	complete := folder == nil || time.Since(folder.ModTime()) > timeGranularity
	names, err := indexNames(dir)
	complete = complete && (err == nil || folder == nil)
	loans := make(map[string]*loan)
	for _, name := range names {
		if known := l.loans[name]; known != nil {
			loans[name] = known
		} else if table, err := readTable(peeked(dir), name); err == nil {
			loans[name] = &loan{theirs: table}
		} else {
			complete = false
		}
	}
	for name, loan := range l.loans {
		if loans[name] == nil {
			l.end(loan)
		}
	}
	l.listing.Lock()
	l.loans = loans
	l.listing.Unlock()
	if complete {
		l.folder = folder
	}
}

// endIfChanged ends a loan if its files have changed since the last look, and reports whether they have.
func (l *LentFiles) endIfChanged(loan *loan) bool {
	now := loan.theirs.drive.statAll(loan.theirs.Paths)
	changed := !slices.EqualFunc(loan.seen, now, sameVersion)
	if changed {
		loan.seen = now
		l.end(loan)
	}
	return changed
}

func (l *LentFiles) end(loan *loan) {
	l.unlink(loan.ours)
	loan.ours = nil
	loan.tried = nil
	loan.unsettled = nil
	loan.pause = 0
	loan.unmark()
}

// unlink stops using a table, which may be nil, and deletes its index file.
func (l *LentFiles) unlink(table *linkTable) {
	if table == nil {
		return
	}
	s := l.store
	s.namesMu.Lock()
	defer s.namesMu.Unlock()
	s.Imports.replaceTables([]*linkTable{table}, nil, nil)
	s.discardFile(table.name)
}

// verify reads the wanted slices of a loan, and links those that are sound.
func (l *LentFiles) verify(ctx context.Context, loan *loan) {
	s := l.store
	table := &linkTable{Paths: loan.theirs.Paths, ImportedAt: time.Now()}
	table.syncer.syncPath = loan.theirs.syncer.syncPath
	for _, info := range loan.seen {
		table.Stamps = append(table.Stamps, stampOf(info))
	}
	tried := make(map[manifest.Hash]bool)
	var tail []byte
	var sound []*linkedSlice
	loan.unsettled = nil
	defer loan.retryLater()
	lookedAt := time.Now()
	for i := range loan.theirs.Slices {
		if ctx.Err() != nil {
			return
		}
		if time.Since(lookedAt) > lookPatience { // A large file takes minutes to read, in which another may change.
			lookedAt = time.Now()
			l.endOthersIfChanged(loan)
		}
		link := &loan.theirs.Slices[i]
		if !l.wanted(link.Hash) {
			continue
		}
		hashes, err := link.verifiedHashes(peeked(s.opts.SiblingDir))
		tried[link.Hash] = !overloaded(err) && !isAny(err, ctxtime.ErrStalled)
		if err == nil {
			table.Slices = append(table.Slices, linkedSlice{Slice: link.Slice, Extents: link.Extents})
			tail = append(tail, hashes...)
			sound = append(sound, link)
		} else if !spoilt(err) && !isAny(err, fs.ErrNotExist) {
			loan.unsettled = append(loan.unsettled, link)
		}
	}
	loan.tried = tried
	if len(table.Slices) == 0 {
		return
	}
	var present []string
	for i, path := range table.Paths {
		if loan.seen[i] != nil {
			present = append(present, path)
		}
	}
	_, err := ctxtime.Within(&loan.theirs.drive.Guard, writePatience, func() (any, error) { return nil, table.syncer.sync(present) })
	if err == nil && l.endIfChanged(loan) {
		return
	}
	if err == nil {
		err = s.Imports.addTable(table, tail, false)
	}
	if err != nil {
		s.opts.Log.Warn("this donor does not serve an imported file", "files", table.Paths, "err", err)
		loan.unsettled = append(sound, loan.unsettled...)
		return
	}
	l.unlink(loan.ours)
	loan.ours = table
}

// retryLater sets the time of the next try, as for a file in quarantine.
func (loan *loan) retryLater() {
	loan.pause = min(max(2*loan.pause, firstReread), maxReread)
	loan.retryAt = time.Now().Add(loan.pause)
}

// worthRetrying reports whether a loan's unsettled slices are due, and one of them reads right now. So a bad sector does not have
// the whole file read again and again.
func (l *LentFiles) worthRetrying(loan *loan) bool {
	if len(loan.unsettled) == 0 || time.Now().Before(loan.retryAt) {
		return false
	}
	for _, link := range loan.unsettled {
		if _, err := link.verifiedHashes(peeked(l.store.opts.SiblingDir)); err == nil {
			return true
		}
	}
	loan.retryLater()
	return false
}

func (l *LentFiles) endOthersIfChanged(except *loan) {
	for _, other := range l.loans {
		if other != except {
			l.endIfChanged(other)
		}
	}
}

// verifiedHashes reads a linked slice of the store in d, and returns its chunk hashes if all of it is sound.
func (link *linkedSlice) verifiedHashes(d readableDisk) ([]byte, error) {
	f, err := link.open(d)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := verifyFile(f, link.Slice); err != nil {
		return nil, err
	}
	hashes := make([]byte, link.Chunks()*manifest.HashBytes)
	_, err = f.ReadAt(hashes, int64(link.Bytes))
	return hashes, err
}

// ListImports lists the slices that a store's folder has imported. It does not look at the user's files.
func ListImports(dir string) (hashes []manifest.Hash) {
	// A list that cannot be read lends nothing.
	_ = eachTable(dir, func(table *linkTable) { hashes = slices.AppendSeq(hashes, maps.Keys(table.byHash)) })
	return hashes
}
