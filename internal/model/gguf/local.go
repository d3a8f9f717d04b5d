package gguf

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/durable"
)

// drivePatience is how long one call on a local file may take. It lets a sleeping disk spin up, and many reads share a slow one.
const drivePatience = 30 * time.Second

// OnDrive returns the result of a call on a path, or an error that wraps ctxtime.ErrStalled if the path's drive does not answer.
func OnDrive[T any](path string, call func(string) (T, error)) (T, error) {
	result, err := durable.AwaitDescriptors(func() (T, error) {
		return ctxtime.Within(new(ctxtime.Guard), drivePatience, func() (T, error) { return call(path) })
	})
	return result, naming(path, err)
}

// naming adds a path to the one error that lacks it.
func naming(path string, err error) error {
	if errors.Is(err, ctxtime.ErrStalled) {
		return fmt.Errorf("cannot read %s: %w", path, err)
	}
	return err
}

// A localFile is the Source of a file on a drive of this machine. Each of its calls has a time limit.
type localFile struct {
	file   *os.File
	drive  *ctxtime.Guard
	opened fs.FileInfo
	// changedNs is what durable.ChangeTimeNs returned when the file was opened.
	changedNs int64
}

func openLocal(path string) (Source, error) {
	return OnDrive(path, func(path string) (Source, error) {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		info, err := f.Stat()
		if err == nil && info.IsDir() {
			err = fmt.Errorf("%s: %w", path, malformed("the path names a folder"))
		}
		if err != nil {
			f.Close()
			return nil, err
		}
		drive := &ctxtime.Guard{Buffers: make(chan []byte, runtime.NumCPU()), Crowded: true}
		return localFile{f, drive, info, durable.ChangeTimeNs(f)}, nil
	})
}

func (f localFile) Name() string { return f.file.Name() }

func (f localFile) Size() int64 { return f.opened.Size() }

func (f localFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.drive.ReadAt(drivePatience, f.file, p, offset)
	return n, naming(f.Name(), err)
}

func (f localFile) Close() error {
	f.drive.Close(drivePatience, f.file)
	return nil
}

func (f localFile) CheckUnchanged() (conclusive bool, err error) {
	return OnDrive(f.Name(), func(path string) (bool, error) {
		now, err := os.Stat(path)
		if err != nil {
			return false, err
		}
		replaced := !os.SameFile(now, f.opened)
		written := now.Size() != f.opened.Size() || !now.ModTime().Equal(f.opened.ModTime()) || durable.ChangeTimeNs(f.file) != f.changedNs
		if replaced || written {
			return true, fmt.Errorf("%s changed while it was being read; is it still being written?", path)
		}
		return true, nil
	})
}

// CheckUnwritten returns an error if any of the local files that m has open has been written since it was opened. Unlike
// CheckUnchanged, it lets a file be renamed, replaced or deleted, which leaves an open file as it was.
func (m Model) CheckUnwritten() error {
	for _, f := range m {
		local, ok := f.Source.(localFile)
		if !ok {
			continue
		}
		now, err := ctxtime.Within(local.drive, drivePatience, local.file.Stat)
		if err != nil {
			return naming(f.Name(), err)
		}
		if now.Size() != local.opened.Size() || !now.ModTime().Equal(local.opened.ModTime()) {
			return fmt.Errorf("%s was overwritten while the model was in use", f.Name())
		}
	}
	return nil
}
