package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"

	"github.com/kestrel-commons/kestrel/internal/durable"
)

// A fileSyncer syncs the files of a user or an operator, which the store never writes, before a proof is made from them. Such a
// file may have been restored a moment ago. It then reads as sound, and a power cut would still lose it.
type fileSyncer struct {
	// mu is held during a sync, so that a large file occupies one thread however many peers ask about it.
	mu   sync.Mutex
	last map[string]syncResult
	// syncPath is nil except in tests, where it stands for the function of that name.
	syncPath func(string) error
}

// A syncResult says how a file looked when it was last synced, and what came of that.
type syncResult struct {
	info    fs.FileInfo
	version fileVersion
	err     error
}

// sync returns nil if the files that are at the paths now would survive a power cut.
func (s *fileSyncer) sync(paths []string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last == nil {
		s.last = make(map[string]syncResult)
	}
	for _, path := range paths {
		if err := s.syncOne(path); err != nil {
			return fmt.Errorf("%s could not be written to its disk: %w", path, err)
		}
	}
	return nil
}

func (s *fileSyncer) syncOne(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	last := s.last[path]
	now := syncResult{info: info, version: versionOf(path)}
	changed := now.version != last.version || !sameVersion(info, last.info)
	// The system reports a failed write only once, so another sync would succeed and save nothing.
	if last.err != nil && !changed {
		return last.err
	}
	// Syncing a file with nothing to write is cheap, and one long write changes a file's time only as it begins. Syncing a
	// folder may wait for the whole file system.
	now.err = s.flush(path)
	if now.err == nil && changed {
		now.err = s.flushName(path)
	}
	if !overloaded(now.err) {
		s.last[path] = now
	}
	return now.err
}

// flushName syncs the folder of a file, and that of its target if it is a link.
func (s *fileSyncer) flushName(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if err == nil && target != path {
		err = s.flush(filepath.Dir(target))
	}
	return errors.Join(err, s.flush(filepath.Dir(path)))
}

func (s *fileSyncer) flush(path string) error {
	if s.syncPath != nil {
		return s.syncPath(path)
	}
	return syncPath(path)
}

// syncPath syncs a file or a folder. It is no error if this user, or this file system, cannot sync it at all.
func syncPath(path string) error {
	info, err := os.Stat(path)
	if err != nil || (info.IsDir() && runtime.GOOS == "windows") {
		return err
	}
	f, err := durable.OpenFile(path, syncFlag(), 0)
	if err == nil {
		err = errors.Join(f.Sync(), f.Close())
	}
	if cannotSync(err) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// syncFlag returns how to open a file in order to sync it. Windows syncs only a file that is open for writing.
func syncFlag() int {
	if runtime.GOOS == "windows" {
		return os.O_RDWR
	}
	return os.O_RDONLY
}

func cannotSync(err error) bool {
	return isAny(err, errors.ErrUnsupported, syscall.EROFS, syscall.EINVAL)
}
