//go:build !linux

package transport

// CanLimitHops means that this system lets one IPv4 packet have a hop limit of its own. A system
// that silently ignored the limit would send a birthday punch's guesses to strangers.
const CanLimitHops = false

func hopLimitControl(uint32) []byte { return nil }
