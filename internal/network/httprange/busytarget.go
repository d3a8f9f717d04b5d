package httprange

import (
	"net/url"
	"time"
)

// takeBusyTarget makes the busy address that a redirect last led to the file's location, and returns it. It returns nil if there
// is none, or it may not be asked yet.
func (f *File) takeBusyTarget() *url.URL {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.busyTarget == nil || time.Now().Before(f.busyUntil) {
		return nil
	}
	f.location = f.busyTarget
	f.retriedTarget = f.busyTarget
	f.busyTarget = nil
	return f.location
}

// isProvenTarget reports whether a request that began at u skipped the redirects because u had answered with the file's bytes.
func (f *File) isProvenTarget(u *url.URL) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return u != f.address && u != f.mirror && u != f.retriedTarget
}

func (f *File) keepBusyTarget(target *url.URL, hasWorked bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !time.Now().Before(f.maintenanceUntil) {
		f.busyTarget = target
		f.targetHasWorked = hasWorked
	}
}

// noteMaintenance records that an address has said that it is unavailable, and for how long. If that is a busy target whose
// wait had been kept, it does not just limit its rate, and asking it again would only cost another wait.
func (f *File) noteMaintenance(u *url.URL) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if u == f.retriedTarget && !f.targetHasWorked {
		f.maintenanceUntil = time.Now().Add(maintenanceMemory)
	}
}
