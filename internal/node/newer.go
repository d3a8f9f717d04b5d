package node

import (
	"strings"
	"sync"

	"golang.org/x/mod/semver"
)

// newerRelease remembers the latest release that a tracker has said that it runs, if that is later than this program's.
type newerRelease struct {
	own string
	// tell, if it is set, is called with each such release.
	tell func(number string)

	mu     sync.Mutex
	number string
}

// hear takes the name of a tracker's build. Only a well-formed number is ever passed on, and builds from before numbers have none.
func (r *newerRelease) hear(build string) {
	isNumbered := func(name string) bool { return semver.IsValid("v"+name) && strings.Count(name, ".") >= 2 }
	isLaterThan := func(name string) bool { return semver.Compare("v"+build, "v"+name) > 0 }
	r.mu.Lock()
	defer r.mu.Unlock()
	if isNumbered(build) && isNumbered(r.own) && isLaterThan(r.own) && isLaterThan(r.number) {
		r.number, _, _ = strings.Cut(build, "+")
		if r.tell != nil {
			r.tell(r.number)
		}
	}
}

// NewerRelease returns the number of a later release than this program's, if one of the swarm's trackers runs that, or else "".
func (p *Peer) NewerRelease() string {
	p.newer.mu.Lock()
	defer p.newer.mu.Unlock()
	return p.newer.number
}
