//go:build unix

package durable

import (
	"os"
	"path/filepath"
	"syscall"
)

// inheritOwner gives a new file, which is to have the given path, to the user who owns its folder. In a folder that only root
// can write, it gives it to the owner of the file that it replaces. So a command that is run with sudo leaves nothing that a
// service's user cannot read. It ignores errors, since root may lack the right, and the file is then root's as it always was.
func inheritOwner(f *os.File, path string) {
	if os.Geteuid() != 0 {
		return
	}
	model, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return
	}
	if model.Sys().(*syscall.Stat_t).Uid == 0 {
		if model.Mode().Perm()&0o022 != 0 {
			return
		}
		if model, err = os.Lstat(path); err != nil {
			return
		}
	}
	owner := model.Sys().(*syscall.Stat_t)
	_ = f.Chown(int(owner.Uid), int(owner.Gid))
}

// inheritFolderOwner is like inheritOwner, for a folder that has just been made.
func inheritFolderOwner(dir string) {
	if d, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0); err == nil {
		inheritOwner(d, dir)
		d.Close()
	}
}
