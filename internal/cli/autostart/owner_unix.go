//go:build unix

package autostart

import (
	"io/fs"
	"syscall"
)

func ownerID(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
