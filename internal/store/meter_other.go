//go:build !linux

package store

// On these systems, a meter learns of a snapshot or of a late disk only by deleting.

func reportsLate(string) bool { return false }

func syncFileSystem(string) {}

func sharesExtents(string) bool { return false }
