package chatter

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
)

const (
	// exportsDir is the folder, within the chatter's, that has a record of each running export.
	exportsDir = "running-exports"
	// completeSuffix ends the name of a record whose files are whole and synced, and only await their final names.
	completeSuffix = ".complete"
	// stampsSuffix ends the name of a file beside a complete record, which has a partStamps for each part.
	stampsSuffix   = ".stamps"
	exportIDLength = 10
)

// An exportRecord lists an export's temporary files, which may be as large as the model. After a kill, the next start
// deletes them, or gives them their final names if they are complete.
type exportRecord struct {
	// path is the record's own file, without completeSuffix. Its name is the id that the temporary files have in theirs.
	path     string
	temps    []string
	complete bool
	// replaces has the stamp that each final name had when the export began.
	replaces map[string]string
}

// partStamps tells a part's new file, and the old one that it is to replace, from any that the user puts there later.
type partStamps struct{ New, Old string }

// stampOf describes the file at path. It returns "" if there is none.
func stampOf(path string) string {
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.Size(), info.ModTime().UnixNano())
}

func (r *exportRecord) saveStamps() {
	var stamps []partStamps
	for _, temp := range r.temps {
		stamps = append(stamps, partStamps{New: stampOf(temp), Old: stampOf(r.final(temp))})
	}
	raw, _ := json.Marshal(stamps)                         // Strings can always be encoded.
	_ = durable.WriteFile(r.path+stampsSuffix, raw, 0o600) // Errors are ignored, as in recordExport.
}

// disturbed reports whether files have been deleted or replaced since the export was killed, so that finishing it would
// mix two versions or overwrite something of the user's. It is false if no temporary file can be seen.
func (r *exportRecord) disturbed() bool {
	if stampOf(r.temps[0]) == "" {
		// The first part is renamed last, so any other that is left can no longer be of use.
		return slices.ContainsFunc(r.temps, func(temp string) bool { return stampOf(temp) != "" })
	}
	var stamps []partStamps
	raw, _ := durable.ReadFile(r.path + stampsSuffix)
	if json.Unmarshal(raw, &stamps) != nil || len(stamps) != len(r.temps) {
		return false // Earlier versions saved no stamps.
	}
	for i, temp := range r.temps {
		waiting := stampOf(temp)
		named := stampOf(r.final(temp))
		renamed := waiting == "" && named == stamps[i].New
		mayBeRenamed := waiting == stamps[i].New && (named == "" || named == stamps[i].Old)
		if !renamed && !mayBeRenamed {
			return true
		}
	}
	return false
}

// forget deletes the record. It ignores errors, because a record that stays is settled again.
func (r *exportRecord) forget() {
	for _, suffix := range []string{"", completeSuffix, stampsSuffix} {
		_ = os.Remove(r.path + suffix)
	}
}

func (r *exportRecord) tempSuffix() string { return "." + filepath.Base(r.path) + durable.TempSuffix }

// final returns the name that a temporary file is to get.
func (r *exportRecord) final(temp string) string { return strings.TrimSuffix(temp, r.tempSuffix()) }

// newExportRecord returns a record that belongs at recordPath, and has not been saved.
func newExportRecord(recordPath string, paths []string) *exportRecord {
	r := &exportRecord{path: recordPath}
	for _, path := range paths {
		r.temps = append(r.temps, path+r.tempSuffix())
	}
	return r
}

// recordExport chooses a temporary name for each of an export's absolute paths, and records those. It ignores errors,
// because an export must work from a data folder that is full or read-only.
func recordExport(dataDir string, paths []string) *exportRecord {
	r := newExportRecord(filepath.Join(dataDir, exportsDir, rand.Text()[:exportIDLength]), paths)
	_ = os.MkdirAll(filepath.Dir(r.path), 0o700)
	_ = durable.WriteFile(r.path, []byte(strings.Join(r.temps, "\x00")), 0o600)
	return r
}

// noteReplaced records which files have the final names. It is called before they are judged, so that none escapes that.
func (r *exportRecord) noteReplaced() {
	r.replaces = make(map[string]string)
	for _, temp := range r.temps {
		r.replaces[r.final(temp)] = stampOf(r.final(temp))
	}
}

// create makes the temporary files. The caller must close those that it returns, even after an error.
func (r *exportRecord) create() (files []*os.File, _ error) {
	for _, temp := range r.temps {
		f, err := durable.OpenFile(temp, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return files, err
		}
		_ = f.Chmod(0o644) // Some file systems have no permissions, so a failure is ignored.
		files = append(files, f)
	}
	return files, nil
}

// checkUndisturbed returns an error if a final name has another file than when the export began. The user has not agreed to lose that one.
func (r *exportRecord) checkUndisturbed() error {
	for path, before := range r.replaces {
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if stampOf(path) != before {
			return fmt.Errorf("another command or program has written %s since this export began, so it is left as it is; export to another name", path)
		}
	}
	return nil
}

func closeAll(files []*os.File) {
	for _, f := range files {
		f.Close()
	}
}

// commit syncs and closes the files, and gives them their final names. From the first rename on they are never deleted,
// since the files that they replace may be gone.
func (r *exportRecord) commit(files []*os.File) error {
	for _, f := range files {
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	if err := durable.SyncDir(filepath.Dir(r.temps[0])); err != nil {
		return err
	}
	r.saveStamps()
	for _, temp := range r.temps {
		if _, err := os.Stat(temp); err != nil {
			return fmt.Errorf("the export's temporary file has gone while it was being written; export again: %w", err)
		}
	}
	if err := r.checkUndisturbed(); err != nil {
		return err
	}
	switch err := os.Rename(r.path, r.path+completeSuffix); {
	case err == nil:
		_ = durable.SyncDir(filepath.Dir(r.path))
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	r.complete = true
	if err := r.finish(); err != nil {
		return fmt.Errorf("the files are complete, but some still have %s at the end of their names, which you may remove: %w", r.tempSuffix(), err)
	}
	return nil
}

// finish renames those of the files that still have their temporary names. No program can open a model without its first
// part, so an old one is removed first and the new one is named last. Parts of two versions then never run together.
func (r *exportRecord) finish() error {
	dir := filepath.Dir(r.temps[0])
	_, err := os.Stat(r.temps[0])
	if err != nil {
		// The first part has been renamed already, unless its drive is away.
		if _, err := os.Stat(r.final(r.temps[0])); err != nil {
			return err
		}
	}
	if err == nil && len(r.temps) > 1 {
		if err := os.Remove(r.final(r.temps[0])); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, temp := range slices.Backward(r.temps) {
		if err := durable.SyncDir(dir); err != nil {
			return err
		}
		if err := os.Rename(temp, r.final(temp)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := durable.SyncDir(dir); err != nil {
		return err
	}
	r.forget()
	return nil
}

// discardUnlessComplete deletes the temporary files and the record. It ignores errors, because a file that stays only
// wastes space.
func (r *exportRecord) discardUnlessComplete() {
	if r.complete {
		return
	}
	for _, temp := range r.temps {
		_ = os.Remove(temp)
	}
	r.forget()
}

// settlePatience is how long a start waits for the drives of the exports that were killed.
const settlePatience = 2 * time.Second

// settleExports finishes or discards the exports that were killed. One whose drive is slow is settled in the background, or else keeps
// its record for the next start.
func (d *destinations) settleExports(dataDir string, log *slog.Logger) {
	var records []*exportRecord
	entries, _ := durable.ReadDir(filepath.Join(dataDir, exportsDir)) // The folder is missing if nothing was ever exported.
	for _, entry := range entries {
		id, complete := strings.CutSuffix(entry.Name(), completeSuffix)
		if len(id) != exportIDLength {
			continue
		}
		r := &exportRecord{path: filepath.Join(dataDir, exportsDir, id), complete: complete}
		text, _ := durable.ReadFile(filepath.Join(dataDir, exportsDir, entry.Name()))
		r.temps = strings.Split(string(text), "\x00")
		if slices.ContainsFunc(r.temps, func(temp string) bool { return !strings.HasSuffix(temp, r.tempSuffix()) }) {
			continue
		}
		records = append(records, r)
	}
	_, err := ctxtime.Within(new(ctxtime.Guard), settlePatience, func() (struct{}, error) {
		for _, r := range records {
			var paths []string
			for _, temp := range r.temps {
				paths = append(paths, r.final(temp))
			}
			if release, err := d.reserve(paths); err == nil {
				r.settle(log)
				release()
			}
		}
		return struct{}{}, nil
	})
	if err != nil {
		log.Warn("the drive of an export that was killed is slow or does not answer, so its temporary files are cleared up later", "records", filepath.Join(dataDir, exportsDir))
	}
}

func (r *exportRecord) settle(log *slog.Logger) {
	if r.complete && r.disturbed() {
		log.Warn("an export that was killed is not finished, because its files have changed since; export again, and delete what is left of these", "files", r.temps)
		r.forget()
	} else if r.complete {
		_ = r.finish() // If this fails, as when the drive is away, the next start tries again.
	}
	r.discardUnlessComplete()
}
