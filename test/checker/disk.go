//go:build linux

package main

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// diskVerb records what a folder of slices holds.
func diskVerb(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("disk FOLDER >>RECORD", flag.ExitOnError)
	node := flags.String("node", "", "the node's `name` in the record")
	genuine := flags.Bool("genuine", false, "this folder was filled by kestrel import, and others are compared with it")
	flags.Parse(args) //nolint:errcheck // Parse exits if the flags are wrong.

	record := newRecorder(os.Stdout)
	record.add(event{Node: *node, Disk: &disk{Slices: readSlices(flags.Arg(0)), Genuine: *genuine}})
	return record.err
}

// listSlices returns the names of the finished slices, as docs/contributing/store.md lays them out. A missing folder has none.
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
