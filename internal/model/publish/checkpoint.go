package publish

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// checkpointsDir, in the operator's folder, has the progress of the readings from web servers that have not led to a catalogue yet.
const checkpointsDir = "reading"

const (
	// minSaveInterval is the least time between two savings of a checkpoint. It is longer if saving would otherwise take more than
	// one part in saveCostDivisor of the time.
	minSaveInterval = 2 * time.Second
	saveCostDivisor = 50
	// checkpointLife is how long a checkpoint is kept for a command that is never run again.
	checkpointLife = 30 * 24 * time.Hour
)

// A checkpoint keeps the progress of one reading of a model on a web server, so that the next command can go on from there. Losing
// it costs only time, so its errors are ignored. The zero value keeps nothing. It is not safe for concurrent use.
type checkpoint struct {
	path  string
	dueAt time.Time
}

// checkpointIn returns the checkpoint of a model's first or second reading. Its name covers all that the hashes depend on. It keeps
// nothing unless each file's server promises to say when the file changes.
func checkpointIn(dir string, reading int, files []*webFile, layout *manifest.Layout) *checkpoint {
	key := sha256.New()
	fmt.Fprintln(key, reading, layout.ChunkBytes())
	for _, file := range files {
		version := file.version()
		if version == "" {
			return new(checkpoint)
		}
		fmt.Fprintf(key, "%q %d\n", version, file.Size())
		for _, b := range file.header {
			fmt.Fprintln(key, b.offset, manifest.Sum(b.data))
		}
	}
	for i := range layout.Len() {
		fmt.Fprintln(key, layout.Extents(i))
	}
	removeOld(dir, "*", checkpointLife)
	return &checkpoint{path: filepath.Join(dir, fmt.Sprintf("%x", key.Sum(nil))), dueAt: time.Now().Add(minSaveInterval)}
}

// load fills in state, and reports whether it could. What is saved begins with its own hash, since damage to it would be signed.
func (c *checkpoint) load(state any) bool {
	raw, _ := os.ReadFile(c.path)
	if len(raw) < sha256.Size || sha256.Sum256(raw[sha256.Size:]) != [sha256.Size]byte(raw) {
		return false
	}
	return gob.NewDecoder(bytes.NewReader(raw[sha256.Size:])).Decode(state) == nil
}

func (c *checkpoint) saveIfDue(state any) {
	if time.Now().After(c.dueAt) {
		c.save(state)
	}
}

func (c *checkpoint) save(state any) {
	if c.path == "" {
		return
	}
	began := time.Now()
	raw := bytes.NewBuffer(make([]byte, sha256.Size))
	if gob.NewEncoder(raw).Encode(state) == nil && durable.Mkdir(filepath.Dir(c.path), 0o700) == nil {
		sum := sha256.Sum256(raw.Bytes()[sha256.Size:])
		copy(raw.Bytes(), sum[:])
		_ = durable.WriteFile(c.path, raw.Bytes(), 0o600)
	}
	c.dueAt = time.Now().Add(max(minSaveInterval, saveCostDivisor*time.Since(began)))
}

func (c *checkpoint) discard() {
	if c.path != "" {
		_ = os.Remove(c.path)
		_ = os.Remove(filepath.Dir(c.path)) // That fails while the folder has other checkpoints.
	}
}
