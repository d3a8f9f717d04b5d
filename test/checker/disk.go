//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// diskVerb records what a folder of slices holds. To check a power cut, follow a donor's folder up to the cut, and read it
// before the donor starts again.
// A donor reports a slice only after giving its file the final name, so what is listed includes all that was reported.
func diskVerb(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("disk FOLDER >>RECORD", flag.ExitOnError)
	node := flags.String("node", "", "the node's `name` in the record")
	follow := flags.Bool("follow", false, "list the finished slices whenever they change, instead of reading them once")
	genuine := flags.Bool("genuine", false, "this folder was filled by kestrel import, and others are compared with it")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.

	record := &recorder{out: os.Stdout}
	if !*follow {
		record.add(event{Node: *node, Disk: &disk{Slices: readSlices(flags.Arg(0)), Genuine: *genuine}})
		return record.err
	}
	var last map[string]string
	for sleep(ctx, 20*time.Millisecond) {
		if now := listSlices(flags.Arg(0)); !maps.Equal(now, last) {
			record.add(event{Node: *node, Disk: &disk{Slices: now, Listed: true}})
			last = now
		}
	}
	return record.err
}

// listSlices returns the names of the finished slices, as docs/reference/store.md lays them out. A missing folder has none.
func listSlices(dir string) map[string]string {
	names := map[string]string{}
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if name := entry.Name(); strings.Count(name, "-") == 2 && filepath.Ext(name) == "" {
			names[name] = ""
		}
	}
	return names
}

// weightBytes returns a slice's size, which is in its name. Its file also has hashes.
func weightBytes(name string) int {
	size, _ := strconv.Atoi(strings.Split(name, "-")[1])
	return size
}

// readSlices is listSlices with each file's digest.
func readSlices(dir string) map[string]string {
	digests := map[string]string{}
	for name := range listSlices(dir) {
		if data, err := os.ReadFile(filepath.Join(dir, name)); err == nil { // A file that cannot be read has just been evicted.
			digests[name] = digest(data)
		}
	}
	return digests
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:16])
}
