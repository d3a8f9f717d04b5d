//go:build unix

package durable

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// InheritOwner gives a new file, which is to have the given path, to the user who owns its folder. In a folder that only root
// can write, it gives it to the owner of the file that it replaces. So a command that is run with sudo leaves nothing that a
// service's user cannot read. It ignores errors, since root may lack the right, and the file is then root's as it always was.
func InheritOwner(f *os.File, path string) {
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

// inheritFolderOwner is like InheritOwner, for a folder that has just been made.
func inheritFolderOwner(dir string) {
	if d, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0); err == nil {
		InheritOwner(d, dir)
		d.Close()
	}
}

// GiveToOwnerAbove gives a folder, and whatever root owns in it, to the user who owns the folder above. It does nothing unless
// root calls it, and stops if root lacks the right. It leaves links alone, since they may lead to files that are not Kestrel's.
func GiveToOwnerAbove(dir string) {
	above, err := os.OpenRoot(filepath.Dir(dir))
	if err != nil {
		return
	}
	defer above.Close()
	info, err := above.Stat(".")
	if err != nil || os.Geteuid() != 0 || info.Sys().(*syscall.Stat_t).Uid == 0 {
		return
	}
	owner := info.Sys().(*syscall.Stat_t)
	_ = fs.WalkDir(above.FS(), filepath.Base(dir), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || (!entry.IsDir() && !entry.Type().IsRegular()) {
			return err
		}
		f, err := above.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		if stat := info.Sys().(*syscall.Stat_t); stat.Uid != 0 || (!info.IsDir() && stat.Nlink > 1) {
			return nil
		}
		return f.Chown(int(owner.Uid), int(owner.Gid))
	})
}

// IsForeignLink reports whether a file in dir may be a hard link that the owner of dir has made to another user's file.
func IsForeignLink(f *os.File, dir string) bool {
	file, fileErr := f.Stat()
	folder, folderErr := os.Stat(dir)
	if fileErr != nil || folderErr != nil {
		return true
	}
	stat := file.Sys().(*syscall.Stat_t)
	return stat.Nlink > 1 && stat.Uid != folder.Sys().(*syscall.Stat_t).Uid
}

// OwnerCanRead reports whether the user who owns dir can read the file at path. Only root can find that out, so for anybody
// else it returns true. It asks the system, in a process of that user, since groups and ACLs count too.
func OwnerCanRead(dir, path string) bool {
	info, err := os.Stat(dir)
	if err != nil || os.Geteuid() != 0 || info.Sys().(*syscall.Stat_t).Uid == 0 {
		return true
	}
	stat := info.Sys().(*syscall.Stat_t)
	owner := &syscall.Credential{Uid: stat.Uid, Gid: stat.Gid}
	if account, err := user.LookupId(strconv.Itoa(int(stat.Uid))); err == nil {
		groups, _ := account.GroupIds()
		for _, group := range groups {
			if id, err := strconv.ParseUint(group, 10, 32); err == nil {
				owner.Groups = append(owner.Groups, uint32(id))
			}
		}
	}
	probe := exec.CommandContext(context.Background(), "/bin/sh", "-c", `test -r "$1"`, "sh", path)
	probe.Env = []string{}
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: owner}
	_, refused := errors.AsType[*exec.ExitError](probe.Run())
	return !refused
}
