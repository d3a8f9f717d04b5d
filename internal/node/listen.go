package node

import (
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// listen opens the sockets of the node in dataDir. A donor or a seed that is given no port reuses the port of its last run if that is
// free, so that the peers that remember its address can still reach it.
func listen(dataDir string, cfg network.Config) (*network.Host, error) {
	ip, port, err := net.SplitHostPort(cfg.Listen)
	lacksPort := cfg.Listen == "" || (err == nil && port == "")
	reusesPort := cfg.Role == wire.Donor || cfg.Role == wire.Seed
	if !lacksPort || !reusesPort {
		return network.New(cfg)
	}
	path := filepath.Join(dataDir, portFile)
	if last, err := os.ReadFile(path); err == nil && len(last) > 0 {
		again := cfg
		again.Listen = net.JoinHostPort(ip, string(last))
		if host, err := network.New(again); err == nil {
			return host, nil
		}
	}
	host, err := network.New(cfg)
	if err == nil {
		// The error is ignored. If the port's number cannot be saved, the next run merely listens on another port.
		_ = durable.WriteFile(path, []byte(strconv.Itoa(int(host.Port()))), 0o600)
	}
	return host, err
}
