package autostart

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"strconv"
)

// ownUser is the name of the user whom Adopt makes. It is not the packaged unit's, who may have a swarm's keys.
const ownUser = "kestrel-service"

// Confinable reports whether a service that this process installs can have a User.
func Confinable() bool { return os.Geteuid() == 0 && usesSystemd() }

// OwnerOf returns the user to whom a file belongs. It returns "" if that is root, or if the file is missing.
func OwnerOf(path string) string {
	info, err := os.Stat(path)
	if err != nil || ownerID(info) == 0 {
		return ""
	}
	id := strconv.Itoa(ownerID(info))
	if owner, err := user.LookupId(id); err == nil {
		return owner.Username
	}
	return id
}

// OwnedByService reports whether a folder belongs to the packaged unit's user, or to the one whom Adopt makes.
func OwnedByService(dir string) bool {
	owner := OwnerOf(dir)
	return owner == "kestrel" || owner == ownUser
}

// Adopt gives a folder of root's, and all that is in it, to a system user for services, whom it makes if need be.
func Adopt(dir string) error {
	if _, err := user.Lookup(ownUser); err != nil {
		add := exec.Command("useradd", "--system", "--user-group", "--no-create-home", "--home-dir", "/nonexistent", "--shell", "/usr/sbin/nologin", ownUser)
		if said, err := add.CombinedOutput(); err != nil {
			return fmt.Errorf("cannot make the user %s: %w %s", ownUser, err, bytes.TrimSpace(said))
		}
	}
	owner, err := user.Lookup(ownUser)
	if err != nil {
		return err
	}
	uid, _ := strconv.Atoi(owner.Uid) // Both are numbers wherever there is a systemd.
	gid, _ := strconv.Atoi(owner.Gid)
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "." {
			return err
		}
		return root.Lchown(path, uid, gid)
	})
	if err != nil {
		return err
	}
	// The folder itself comes last, so that an attempt that is interrupted is made again.
	return root.Chown(".", uid, gid)
}

// gpuGroups returns the lines of a unit that let a user open this machine's GPU.
func gpuGroups() (lines string) {
	for _, group := range []string{"render", "video"} {
		if _, err := user.LookupGroup(group); err == nil {
			lines += "SupplementaryGroups=" + group + "\n"
		}
	}
	return lines
}
