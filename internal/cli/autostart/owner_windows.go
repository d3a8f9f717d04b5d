package autostart

import "io/fs"

func ownerID(fs.FileInfo) int { return 0 }
