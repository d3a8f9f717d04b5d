package donor

import (
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// takesCopies reports whether a donor may store a slice that no tracker has ordered. It does not wait for the disk.
func takesCopies(d *Donor) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.leaving && !d.halted.Load() && !d.driveAway.Load()
}

// StoresRelayed reports whether a donor may keep the slices that it fetches only to pass them on. Otherwise they stay in memory.
func StoresRelayed(d *Donor) bool { return takesCopies(d) && !d.cfg.Choice.leavesOut() }

func (c Choice) leavesOut() bool { return len(c.Only)+len(c.Except) > 0 }

// reported returns what a donor tells its trackers that it leaves out.
func (c Choice) reported(signed catalog.Catalog) []manifest.ModelID {
	models := c.unwanted(signed)
	if len(c.Only) > 0 && len(models) < wire.MaxModels {
		models = append(models, wire.LaterModels)
	}
	return models
}
