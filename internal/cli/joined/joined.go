// Package joined keeps the invites of the swarms that a data folder has joined.
//
// The file "invite" has the default swarm, which is the one that was joined last. The folder "joined" has one file for each
// swarm.
package joined

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
)

const (
	defaultFile = "invite"
	allDir      = "joined"
	// chosenFile is an empty file that MarkChosen makes.
	chosenFile = "invite-chosen"
)

// Default returns the invite that was joined last. The error wraps fs.ErrNotExist if there has been none.
func Default(dataDir string) (catalog.Invite, error) {
	invite, err := read(filepath.Join(dataDir, defaultFile))
	if errors.Is(err, catalog.ErrFirstInvite) {
		err = fmt.Errorf("%s belongs to a swarm of an older kestrel, which this one cannot use. Get a new invite from the operator, "+
			"and run `kestrel join INVITE`: the weights that are here will be used again. "+
			"If that swarm has ended, the older kestrel can still run the models that you pulled", dataDir)
	}
	return invite, err
}

// All returns one invite for each swarm that has been joined, with the default swarm first. It skips damaged files.
func All(dataDir string) (invites []catalog.Invite) {
	paths := []string{filepath.Join(dataDir, defaultFile)}
	entries, _ := os.ReadDir(filepath.Join(dataDir, allDir)) // A data folder from an earlier version has no such folder.
	for _, entry := range entries {
		paths = append(paths, filepath.Join(dataDir, allDir, entry.Name()))
	}
	for _, path := range paths {
		invite, err := read(path)
		sameSwarm := func(other catalog.Invite) bool { return other.Root == invite.Root }
		if err == nil && !slices.ContainsFunc(invites, sameSwarm) {
			invites = append(invites, invite)
		}
	}
	return invites
}

// Resolve returns the invite that text stands for. The text is an invite, a link, or the id of a swarm that has been joined.
func Resolve(dataDir, text string) (catalog.Invite, error) {
	for _, invite := range All(dataDir) {
		if invite.Root.String() == text {
			return invite, nil
		}
	}
	return catalog.ParseInvite(text)
}

// Join makes a swarm the default. The previous default stays on the list of joined swarms.
func Join(dataDir string, invite catalog.Invite) error {
	if err := durable.Mkdir(filepath.Join(dataDir, allDir), 0o700); err != nil {
		return err
	}
	remembered := []catalog.Invite{invite}
	if previous, err := Default(dataDir); err == nil && previous.Root != invite.Root {
		remembered = append(remembered, previous)
	}
	for _, each := range remembered {
		if err := write(filepath.Join(dataDir, allDir, each.Root.String()), each); err != nil {
			return err
		}
	}
	return write(filepath.Join(dataDir, defaultFile), invite)
}

// MarkChosen records that the default swarm has been joined by a version of Kestrel in which that comes before an invite in
// a service's file of defaults. In an earlier one it did not, so a folder without the mark may have a stale invite.
func MarkChosen(dataDir string) error {
	return durable.WriteFile(filepath.Join(dataDir, chosenFile), nil, 0o600)
}

// Chosen reports whether MarkChosen has been called.
func Chosen(dataDir string) bool {
	_, err := os.Stat(filepath.Join(dataDir, chosenFile))
	return err == nil
}

func read(path string) (catalog.Invite, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return catalog.Invite{}, err
	}
	return catalog.ParseInvite(string(text))
}

func write(path string, invite catalog.Invite) error {
	return durable.WriteFile(path, fmt.Appendln(nil, invite), 0o600)
}
