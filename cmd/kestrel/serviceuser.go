package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A service that root installs through systemd runs as the owner of its data folder, and as root only with --as-root.

// needsOwner reports whether the data folder must be given to another user before its service starts. It returns an error if
// only the administrator can do that, because the folder or its neighbours may hold more than a volunteer's own files.
func needsOwner(env *environment, service autostart.Service) (bool, error) {
	if !autostart.Confinable() || service.User != "" {
		return false, nil
	}
	if err := env.dir.Create(); err != nil {
		return false, fmt.Errorf("cannot create the data folder: %w", err)
	}
	var why string
	switch {
	case !durable.SameFile(string(env.dir), settings.DefaultDataDir()):
		why = "it is not in the usual place"
	case leadsElsewhere(service.Writable[0]) || env.cmd.Flags().Changed("config"):
		why = "its weights or its settings are elsewhere"
	case env.dir.RunsSwarm():
		why = "it has a swarm's keys"
	case env.dir.HasImports():
		why = "it reads files that root has imported"
	default:
		return true, nil
	}
	return false, fmt.Errorf("a service runs as the owner of its data folder, and %s is root's; Kestrel does not give it to another user, because %s; "+
		"use `chown -R` to give a user that folder and any that it links to, or add --as-root, with which the service can read every file on this machine", env.dir, why)
}

// leadsElsewhere reports whether a folder, or anything in it, is a link or another drive's.
func leadsElsewhere(dir string) (leads bool) {
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Type() == fs.ModeSymlink || (entry.IsDir() && !store.SameDisk(path, filepath.Dir(path)))) {
			leads = true
			return fs.SkipAll
		}
		return err
	})
	return leads || (err != nil && !errors.Is(err, fs.ErrNotExist))
}

// confine has a service run as the owner of its data folder, unless that is root, and lets it see the files that it needs.
func confine(env *environment, service autostart.Service, needed ...string) autostart.Service {
	service.User = autostart.OwnerOf(string(env.dir))
	if service.User == "" || !autostart.Confinable() {
		service.User = ""
		return service
	}
	service.Readable = needed
	if program, err := os.Executable(); err == nil {
		service.Readable = append(service.Readable, program, filepath.Join(filepath.Dir(program), "engine"))
	}
	if state, err := libs.UserStateDir(); err == nil {
		service.StateDir = state
		service.Readable = append(service.Readable, filepath.Join(state, "kestrel"))
	}
	if secrets, err := durable.SecretsDir(); err == nil {
		service.Readable = append(service.Readable, secrets)
	}
	if cache, err := os.UserCacheDir(); err == nil {
		service.CacheDir = cache
		service.Readable = append(service.Readable, filepath.Join(cache, "kestrel"))
	}
	return service
}

// handOverFolder gives the data folder to a user for services, and returns the service that runs a command as that user.
func handOverFolder(env *environment, command string) (autostart.Service, error) {
	if err := autostart.Adopt(string(env.dir)); err != nil {
		return autostart.Service{}, fmt.Errorf("%w; give the data folder to a user with `chown -R`, or add --as-root", err)
	}
	return serviceFor(env, command), nil
}

// prepareWeights makes sure that the data folder's owner can read the weights, which a service that ran as root may have written.
// A donor would start without them, and the swarm would lose its copies. Files behind a link are not Kestrel's to give away.
func prepareWeights(env *environment, owner string) error {
	for _, role := range []wire.Role{wire.Donor, wire.Chatter} {
		durable.GiveToOwnerAbove(env.dir.Node(role))
		dir, _ := filepath.EvalSymlinks(filepath.Join(env.dir.Node(role), node.SlicesDir))
		files, _ := store.Survey(dir) // A folder that root cannot reach has no weights for any service.
		for _, file := range files {
			if info, err := os.Stat(file.Path); err == nil && info.Mode().Perm()&0o004 == 0 && autostart.OwnerOf(file.Path) != owner {
				return fmt.Errorf("a service runs as the owner of its data folder, but the user %s cannot read the weights in %s; "+
					"stop the service and give them to that user with `chown -R`, or add --as-root, with which the service can read every file on this machine", owner, dir)
			}
		}
	}
	return nil
}
