package node

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// inheritedFile names the swarm that a donor last ran in, and then lists the other swarms' slices that it had when it moved there.
// A slice that it has fetched since is this swarm's alone, even if another swarm lists it too.
const inheritedFile = "inherited"

// inheritedSlices returns the slices that the donor in dir brought into a swarm, by their hashes in hexadecimal. If it has just
// moved there, or its record is lost, those are the ones that held returns.
func inheritedSlices(dir string, swarm catalog.Key, held func() []manifest.Hash) map[string]bool {
	path := filepath.Join(dir, inheritedFile)
	saved, _ := os.ReadFile(path) // A record that cannot be read is made again.
	lines := strings.Fields(string(saved))
	if len(lines) == 0 || lines[0] != swarm.String() {
		lines = []string{swarm.String()}
		for _, hash := range held() {
			lines = append(lines, hash.String())
		}
		if durable.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600) != nil {
			_ = os.Remove(path) // The old record would be wrong if the donor went back to that swarm.
		}
	}
	inherited := make(map[string]bool)
	for _, hash := range lines[1:] {
		inherited[hash] = true
	}
	return inherited
}
