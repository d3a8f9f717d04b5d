package store

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// Deleting a file need not free its room. A snapshot or another hard link may hold it, and btrfs shows a change of any kind up to 30 s
// late. A store that counted on each deletion would then go on deleting until it was empty. See journal/deleting-for-room.md.

const (
	// maxUnfreedBytes is how much is deleted below the headroom, with no room to show for it, before the store stops for stuckPause.
	maxUnfreedBytes = 256 << 20
	stuckPause      = time.Hour
	// freeingPatience is how long a disk then has to show that room, before anything fails for lack of it.
	freeingPatience = 10 * time.Second
	// lateShare bounds the changes that a late disk may have yet to show: one part in so many of the room above the headroom.
	lateShare = 8
)

// A meter is a disk that checks what its deletions free. It is safe for concurrent use.
type meter struct {
	disk
	// isLate reports whether the disk shows changes in its free space only after catchUp.
	isLate  func() bool
	catchUp func()
	// persists means that the next process is told when deletions free nothing. It never changes.
	persists bool
	// catchingUp is held during catchUp.
	catchingUp sync.Mutex

	mu sync.Mutex
	// lateFreedBytes have been deleted since catchUp, and lateFilledBytes written.
	lateFreedBytes, lateFilledBytes int64
	// short means that the latest reading was below the headroom, or near zero.
	short bool
	// unfreedBytes have been deleted in vain since then. The last of those deletions was at unfreedAt, and left leftFreeBytes free.
	unfreedBytes  int64
	unfreedAt     time.Time
	leftFreeBytes int64
	// stuckName is the file that saveStuck has left, if there is one.
	stuckName string
}

func newMeter(d disk) *meter {
	return &meter{disk: d, isLate: func() bool { return reportsLate(d.Name()) }, catchUp: func() { syncFileSystem(d.Name()) }}
}

// freeBytes returns the disk's free space, and notes whether that is less than the headroom.
func (m *meter) freeBytes(headroomBytes int64) (int64, error) {
	free, err := m.FreeBytes()
	if err != nil {
		return 0, err
	}
	defer m.saveStuck()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.short = free < max(headroomBytes, maxUnfreedBytes)
	if cameLate := free-m.leftFreeBytes > m.unfreedBytes/2; cameLate || !m.short {
		m.unfreedBytes = 0
	}
	return free + m.lateFreedBytes, nil
}

// settle waits until freeBytes can be believed, if the difference could matter. The caller must hold none of the store's locks.
func (m *meter) settle(headroomBytes int64) {
	m.catchingUp.Lock()
	free, err := m.freeBytes(headroomBytes)
	m.mu.Lock()
	freed := m.lateFreedBytes
	filled := m.lateFilledBytes
	m.mu.Unlock()
	if changed := freed + filled; changed > 0 && lateShare*changed > free-headroomBytes {
		m.catchUp()
		m.noteLate(-freed, -filled)
	}
	m.catchingUp.Unlock()
	for err == nil && m.stuckWithin(freeingPatience) {
		time.Sleep(freeingPatience / 100)
		_, err = m.freeBytes(headroomBytes)
	}
}

func (m *meter) noteLate(freedBytes, filledBytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lateFreedBytes += freedBytes
	m.lateFilledBytes += filledBytes
}

// stuckWithin reports whether deletions have been found to free nothing, no longer ago than the given time.
func (m *meter) stuckWithin(d time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.unfreedBytes >= maxUnfreedBytes && time.Since(m.unfreedAt) < d
}

// isShared reports whether a file is known to take room that something else would go on holding.
func (m *meter) isShared(name string) bool {
	path := filepath.Join(m.Name(), name)
	return hasOtherLinks(path) || sharesExtents(path)
}

// Remove implements disk.
func (m *meter) Remove(name string) error {
	m.mu.Lock()
	short := m.short
	m.mu.Unlock()
	slice, final, _ := parseName(name)
	late := m.isLate()
	if matters := final && (short || late); !matters || m.isShared(name) {
		return m.disk.Remove(name)
	}
	before, beforeErr := m.FreeBytes()
	if err := m.disk.Remove(name); err != nil {
		return err
	}
	if late {
		m.noteLate(int64(slice.Bytes), 0)
	} else if after, err := m.FreeBytes(); err == nil && beforeErr == nil {
		m.noteDeleted(int64(slice.Bytes), before, after)
	}
	return nil
}

func (m *meter) noteDeleted(bytes, freeBefore, freeAfter int64) {
	defer m.saveStuck()
	m.mu.Lock()
	defer m.mu.Unlock()
	if shown := freeAfter-freeBefore >= bytes/2; shown {
		m.unfreedBytes = 0
		return
	}
	m.unfreedBytes += bytes
	m.unfreedAt = time.Now()
	m.leftFreeBytes = freeAfter
}

// stuckNameFormat names an empty file that tells the next process of a meter's unfreedAt and leftFreeBytes, since each command
// would otherwise delete maxUnfreedBytes anew.
const stuckNameFormat = "deleting-frees-nothing-%d-%d"

// saveStuck leaves such a file once deletions free nothing, and deletes it once that has ended. On a disk that has no room even for
// the file, the next process finds out again.
func (m *meter) saveStuck() {
	stuck := m.persists && m.stuckWithin(stuckPause)
	m.mu.Lock()
	old := m.stuckName
	if !stuck {
		m.stuckName = ""
	} else if old == "" {
		m.stuckName = fmt.Sprintf(stuckNameFormat, m.unfreedAt.Unix(), m.leftFreeBytes)
	}
	name := m.stuckName
	m.mu.Unlock()
	switch {
	case name == old:
	case stuck:
		if f, err := m.Open(name, os.O_RDWR|os.O_CREATE); err == nil {
			f.Close()
		}
	default:
		_ = m.disk.Remove(old) // One that stays is out of date within the hour.
	}
}

// restoreStuck takes up what a file in the folder says, if saveStuck has left it. It deletes one that is out of date.
func (m *meter) restoreStuck(name string) {
	var atS, leftFreeBytes int64
	if _, err := fmt.Sscanf(name, stuckNameFormat, &atS, &leftFreeBytes); err != nil {
		return
	}
	at := time.Unix(atS, 0)
	if age := time.Since(at); age < 0 || age > stuckPause {
		_ = m.disk.Remove(name) // One that stays is out of date next time too.
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unfreedBytes = maxUnfreedBytes
	m.unfreedAt = at
	m.leftFreeBytes = leftFreeBytes
	m.stuckName = name
}

// Rename implements disk.
func (m *meter) Rename(from, to string) error {
	if slice, final, _ := parseName(to); final && m.isLate() {
		m.noteLate(0, int64(slice.Bytes))
	}
	return m.disk.Rename(from, to)
}
