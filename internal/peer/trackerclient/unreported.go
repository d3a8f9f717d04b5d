package trackerclient

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// SetUnreported replaces the set of slices that the node holds and serves, but reports as absent, so that the trackers have other
// copies made. The caller must not change the set afterwards.
func (c *Client) SetUnreported(hashes map[manifest.Hash]bool) {
	var changed []manifest.Ref
	before := c.unreported.Swap(&hashes)
	for hash := range hashes {
		if before == nil || !(*before)[hash] {
			changed = append(changed, c.metadata.Refs(hash)...)
		}
	}
	if before != nil {
		for hash := range *before {
			if !hashes[hash] {
				changed = append(changed, c.metadata.Refs(hash)...)
			}
		}
	}
	if len(changed) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for s := range c.trackers.sessions {
		s.news.touched.add(changed...)
		s.sendSoon()
	}
}

func (c *Client) isUnreported(hash manifest.Hash) bool {
	hashes := c.unreported.Load()
	return hashes != nil && (*hashes)[hash]
}
