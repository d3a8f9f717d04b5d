package chatter

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// A service may be unable to write in the folder that its user names, or may see another folder under that name. It then
// sends the model to the command, which writes the files.

// An ExportPiece is a run of bytes in one of a model's files.
type ExportPiece struct {
	File   int
	Offset int64
	Data   []byte
}

func (p ExportPiece) writeTo(files []*os.File) error {
	if p.File < 0 || p.File >= len(files) {
		return fmt.Errorf("the export has no file %d", p.File+1)
	}
	_, err := files[p.File].WriteAt(p.Data, p.Offset)
	return err
}

// An ExportSink takes a model from StreamExport. Its methods are called one at a time.
type ExportSink interface {
	// Begin is called first, with the name of each file.
	Begin(paths []string) error
	// Write must not keep the piece's data.
	Write(ExportPiece) error
}

// StreamExport is like Export, but passes the files' bytes to a sink.
func (c *Chatter) StreamExport(ctx context.Context, model string, to Destination, sink ExportSink) (Exported, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	m, err := c.resolver.choose(ctx, model)
	if err != nil {
		return Exported{}, err
	}
	paths := partPaths(to.Path, len(m.FileBytes()))
	overImport, err := c.destinations.check(m, to.Path, paths)
	if err != nil {
		return Exported{}, err
	}
	if overImport {
		return Exported{}, fmt.Errorf("the kestrel that is running on this data folder reads the model from %s, and cannot replace that; export to another name", paths[0])
	}
	if err := c.destinations.checkContents(ctx, m, paths); err != nil {
		return Exported{}, err
	}
	plan, err := c.planExport(ctx, m, to)
	if err != nil {
		return Exported{}, err
	}
	defer plan.room.release()
	if err := sink.Begin(paths); err != nil {
		return Exported{}, err
	}
	var writing sync.Mutex
	err = c.writeModel(ctx, m, plan, func(p ExportPiece) error {
		writing.Lock()
		defer writing.Unlock()
		return sink.Write(p)
	})
	if err == nil {
		_, err = c.destinations.check(m, to.Path, paths)
	}
	return Exported{Model: c.describe(m), Paths: paths}, err
}

// receivingID is in the name of each temporary file of ReceiveExport, so that the next one finds those of one that was killed.
const receivingID = "receiving"

// ReceiveExport calls stream with a sink that writes the files of an export to path, and gives those their final names if
// stream succeeds. It first deletes what a killed export to that path has left.
func ReceiveExport(path string, stream func(ExportSink) (Exported, error)) (Exported, error) {
	lock := flock.New(path + "." + receivingID + ".lock")
	if locked, err := lock.TryLock(); err == nil && !locked {
		return Exported{}, fmt.Errorf("another export to %s is in progress", path)
	} else if err == nil { // On a file system without locks, the files are left, and make the export fail by their names.
		defer lock.Close()
		defer os.Remove(lock.Path())
		removeLeftovers(path)
	}
	sink := new(fileSink)
	defer sink.close()
	exported, err := stream(sink)
	if err != nil {
		return Exported{}, err
	}
	// The chatter may have been unable to see the files.
	for i, temp := range sink.record.temps {
		if old := sink.record.final(temp); mayBeModel(old) && !haveSameBytes(sink.files[i], old) {
			return Exported{}, errOtherModel(old)
		}
	}
	return exported, sink.record.commit(sink.files)
}

func removeLeftovers(path string) {
	dir, name := filepath.Split(path)
	stem := regexp.QuoteMeta(strings.TrimSuffix(name, ".gguf"))
	leftover, err := regexp.Compile(`^` + stem + `(-\d{5}-of-\d{5})?(\.gguf)?` + regexp.QuoteMeta("."+receivingID+durable.TempSuffix) + `$`)
	entries, _ := os.ReadDir(dir) // A file that is left makes the export fail by its name.
	for _, entry := range entries {
		if err == nil && leftover.MatchString(entry.Name()) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

type fileSink struct {
	record *exportRecord
	files  []*os.File
}

func (s *fileSink) Begin(paths []string) (err error) {
	if err := checkPlainFiles(paths); err != nil {
		return err
	}
	// The chatter could not settle a record of these files, so the record's folder is one that does not exist.
	s.record = newExportRecord(filepath.Join(filepath.Dir(paths[0]), exportsDir+".none", receivingID), paths)
	s.record.noteReplaced()
	s.files, err = s.record.create()
	s.record.temps = s.record.temps[:len(s.files)] // After a failure, the others are not this export's to delete.
	return err
}

func (s *fileSink) Write(p ExportPiece) error { return p.writeTo(s.files) }

func (s *fileSink) close() {
	closeAll(s.files)
	if s.record != nil {
		s.record.discardUnlessComplete()
	}
}
