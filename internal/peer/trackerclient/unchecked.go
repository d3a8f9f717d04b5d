package trackerclient

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Unchecked says that the donor has found some slices on its disk, and has yet to verify them. Until Checked is called for them, or
// the donor is leaving, they are reported as sources but not as copies. So is every slice while its standing is wire.Checking.
func (c *Client) Unchecked(hashes ...manifest.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unchecked = make(map[shortHash]bool, len(hashes))
	for _, hash := range hashes {
		c.unchecked[shortHash(hash[:])] = true
	}
}

// Checked says that the donor has verified some slices, or dropped them.
func (c *Client) Checked(hashes ...manifest.Hash) {
	refs := c.refsOf(hashes)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, hash := range hashes {
		delete(c.unchecked, shortHash(hash[:]))
	}
	if len(c.unchecked) == 0 {
		c.unchecked = nil // A map keeps its memory when it is emptied.
	}
	for s := range c.trackers.sessions {
		s.news.touched.add(refs...)
		s.sendSoon()
	}
}

// AwaitsCheck reports whether a slice has been given to Unchecked, and not yet to Checked.
func (c *Client) AwaitsCheck(hash manifest.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unchecked[shortHash(hash[:])]
}

func (c *Client) refsOf(hashes []manifest.Hash) (refs []manifest.Ref) {
	for _, hash := range hashes {
		refs = append(refs, c.metadata.Refs(hash)...)
	}
	return refs
}

// StillChecking reports whether some of the donor's copies count already, while others have yet to be verified.
func (c *Client) StillChecking() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stillCheckingLocked()
}

func (c *Client) stillCheckingLocked() bool {
	return c.standing == wire.Keeping && len(c.unchecked) > 0
}

func (c *Client) isUnchecked(hash manifest.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing == wire.Checking || (c.standing == wire.Keeping && c.unchecked[shortHash(hash[:])])
}

// A shortHash is the start of a hash. Those of a large donor take half as much memory as the whole ones.
type shortHash [12]byte
