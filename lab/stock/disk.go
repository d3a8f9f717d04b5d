//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// measureDisk prints how fast the disk gives random megabytes of a file, past the page cache, to several numbers of readers.
func measureDisk(path string, fileBytes int64) error {
	const partBytes = 1 << 20
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	counts := []int{1, 4, 16}
	var rates []float64
	for _, count := range counts {
		var readers errgroup.Group
		var parts atomic.Int64
		began := time.Now()
		for range count {
			readers.Go(func() error {
				aligned, err := unix.Mmap(-1, 0, 4*partBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
				if err != nil {
					return err
				}
				_ = unix.Madvise(aligned, unix.MADV_HUGEPAGE) // Small pages are only slower.
				for ; err == nil && time.Since(began) < time.Second; parts.Add(1) {
					_, err = f.ReadAt(aligned[:partBytes], rand.Int64N(fileBytes/partBytes)*partBytes)
				}
				return cmp.Or(err, unix.Munmap(aligned))
			})
		}
		if err := readers.Wait(); err != nil {
			return err
		}
		rates = append(rates, float64(parts.Load()*partBytes)/time.Since(began).Seconds()/1e9)
	}
	fmt.Printf("the disk gives %.1f GB/s to %d readers\n", rates, counts)
	return nil
}

// dropFromPageCache makes the next read of each file in a folder come from the disk.
func dropFromPageCache(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

// setReadAhead sets how much Linux reads at a page fault, on the disk that holds a folder. llama-server maps its model, so
// this decides its speed.
func setReadAhead(dir, kb string) (restore func() error, _ error) {
	var info unix.Stat_t
	if err := unix.Stat(dir, &info); err != nil {
		return nil, err
	}
	device := fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(info.Dev), unix.Minor(info.Dev))
	if _, err := os.Stat(device + "/partition"); err == nil {
		device += "/.."
	}
	setting := device + "/queue/read_ahead_kb"
	before, err := os.ReadFile(setting)
	if err != nil {
		return nil, err
	}
	return func() error { return os.WriteFile(setting, before, 0) }, os.WriteFile(setting, []byte(kb), 0)
}
