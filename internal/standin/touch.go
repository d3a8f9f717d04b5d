package standin

// InTouch is like GetInTouch, but neither dials nor waits.
func (c *Client) InTouch() bool { return c.cfg.Trackers.InTouch() || c.seedLink() != nil }
