package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/kestrel-commons/kestrel/internal/cli/caches"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A scanner imports the swarm's models from other programs' folders.
type scanner struct {
	env     *environment
	chatter control.Chatter
	take    func(ctx context.Context, model, path string) (inventory.Model, error)
}

// A scanned model is one that a scanner has imported.
type scanned struct {
	inventory.Model
	From string `json:"from"`
}

func (s scanner) run(ctx context.Context, folders []string) (failures error) {
	for _, folder := range folders {
		if _, err := gguf.OnDrive(folder, os.Stat); err != nil {
			return fmt.Errorf("--scan takes the folders to look in: %w", err)
		}
	}
	if len(folders) == 0 {
		folders = caches.Folders()
	}
	files := caches.Find(ctx, folders, func(err error) { s.env.note("Skipped: %v.", err) })
	models, err := s.chatter.List(ctx)
	if err != nil {
		return err
	}
	imported := []scanned{}
	for _, m := range models {
		found, err := s.importModel(ctx, m, files)
		imported = append(imported, found...)
		failures = errors.Join(failures, err)
	}
	return errors.Join(failures, s.env.report(map[string]any{"models": imported}, func(w io.Writer) {
		for _, m := range imported {
			fmt.Fprintf(w, "Imported %s from %s. This machine has %s of it.\n", m.Name, m.From, localShare(m.Model))
		}
		if slices.ContainsFunc(imported, func(m scanned) bool { return len(m.Files) > 0 }) {
			fmt.Fprintln(w, "Kestrel reads from these files, so leave them in place.")
		}
		if len(imported) == 0 && failures == nil {
			fmt.Fprintf(w, "Found %s, and none of this swarm's, in:\n", english.Plural(len(files), "GGUF model", ""))
			for _, folder := range folders {
				fmt.Fprintln(w, " ", folder)
			}
		}
	}))
}

// importModel imports a model from the files that have it, until all of it is here.
func (s scanner) importModel(ctx context.Context, m inventory.Model, files []caches.File) (imported []scanned, _ error) {
	files = slices.DeleteFunc(slices.Clone(files), func(f caches.File) bool { return !f.IsAbout(m.Bytes) })
	if len(files) == 0 || m.Retired != "" {
		return nil, nil
	}
	published, err := s.manifestOf(ctx, m.Name)
	if err != nil {
		return nil, err
	}
	for _, file := range caches.Matching(files, published) {
		stop := progress.NewLine(s.env.stderr).Work(ctx, "importing "+m.Name, s.chatter.Progress)
		here, err := s.take(ctx, m.Name, file.Path)
		stop()
		if err != nil {
			return imported, err
		}
		imported = append(imported, scanned{here, file.Path})
		if here.LocalSlices == here.Slices {
			break
		}
	}
	return imported, nil
}

// manifestOf has the chatter fetch a model's manifest, and reads it from that chatter's folder.
func (s scanner) manifestOf(ctx context.Context, name string) (*manifest.Manifest, error) {
	shown, err := s.chatter.Show(ctx, name)
	if err != nil {
		return nil, err
	}
	invite, err := s.env.invite()
	if err != nil {
		return nil, err
	}
	return metadata.SavedManifest(filepath.Join(swarmdir.Find(s.env.dir.Node(wire.Chatter), invite.Root), swarmdir.Library), shown.Manifest)
}
