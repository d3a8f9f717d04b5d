//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// A loopDisk is an ext4 file system in a file. It can lose power while its machine keeps running.
type loopDisk struct {
	image, dir string
}

// mount has ext4 write as little as it may of what has not been synced, so that a missing fsync shows.
func (d loopDisk) mount() error {
	return runTool("mount", "-o", "loop,commit=300,noauto_da_alloc", d.image, d.dir)
}

func (d loopDisk) unmount() error { return runTool("umount", d.dir) }

// losePower stops the file system without writing its journal or its cache, and mounts it again as a boot would.
func (d loopDisk) losePower() error {
	const shutDown = 0x8004587d // This is FS_IOC_SHUTDOWN.
	root, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	err = unix.IoctlSetPointerInt(int(root.Fd()), shutDown, unix.FS_SHUTDOWN_FLAGS_NOLOGFLUSH)
	if err := errors.Join(err, root.Close(), d.unmount()); err != nil {
		return err
	}
	return d.mount()
}

// fill uses up every free block, until free is called.
func (d loopDisk) fill() error {
	f, err := os.Create(filepath.Join(d.dir, "filler"))
	if err != nil {
		return err
	}
	defer f.Close()
	var size int64
	for step := int64(1 << 30); step >= 4096; {
		switch err := unix.Fallocate(int(f.Fd()), 0, size, step); {
		case err == nil:
			size += step
		case errors.Is(err, syscall.ENOSPC):
			step /= 2
		case !errors.Is(err, syscall.EINTR):
			return err
		}
	}
	return nil
}

func (d loopDisk) free() error { return os.Remove(filepath.Join(d.dir, "filler")) }
