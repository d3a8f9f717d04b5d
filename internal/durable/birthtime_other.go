//go:build !linux

package durable

import "time"

// BirthTime returns the zero time, since only Linux is asked when a file was created.
func BirthTime(string) time.Time { return time.Time{} }
