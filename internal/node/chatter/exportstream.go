package chatter

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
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
	overImport, err := c.checkDestinations(m, to.Path, paths)
	if err != nil {
		return Exported{}, err
	}
	if overImport {
		return Exported{}, fmt.Errorf("the kestrel that is running on this data folder reads the model from %s, and cannot replace that; export to another name", paths[0])
	}
	plan, err := c.planExport(m, to)
	if err != nil {
		return Exported{}, err
	}
	if err := sink.Begin(paths); err != nil {
		return Exported{}, err
	}
	var writing sync.Mutex
	err = c.writeModel(ctx, m, plan, func(p ExportPiece) error {
		writing.Lock()
		defer writing.Unlock()
		return sink.Write(p)
	})
	return Exported{c.describe(m), paths}, err
}

// ReceiveExport calls stream with a sink that writes files, and gives those their final names if stream succeeds.
func ReceiveExport(stream func(ExportSink) (Exported, error)) (Exported, error) {
	sink := new(fileSink)
	defer sink.close()
	exported, err := stream(sink)
	if err != nil {
		return Exported{}, err
	}
	return exported, sink.record.commit(sink.files)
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
	s.record = newExportRecord(filepath.Join(filepath.Dir(paths[0]), exportsDir+".none"), paths)
	s.files, err = s.record.create()
	return err
}

func (s *fileSink) Write(p ExportPiece) error { return p.writeTo(s.files) }

func (s *fileSink) close() {
	closeAll(s.files)
	if s.record != nil {
		s.record.discardUnlessComplete()
	}
}
