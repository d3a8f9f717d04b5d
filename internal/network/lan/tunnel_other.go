//go:build !linux

package lan

// tunnelDevices returns nothing, so on this system a tunnel is known only by its flags and its name.
func tunnelDevices() map[int]bool { return nil }
