// Package datadir knows the layout of the data folder, and answers questions about it without starting a node.
//
// The data folder has a subfolder for each role that has run in it. It also has the operator's folder, if a swarm is
// run from it.
package datadir

import (
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Dir is the path of a data folder.
type Dir string

// Node returns the folder of the node that has the given role.
func (d Dir) Node(role wire.Role) string { return d.path(role.String()) }

// Operator returns the folder that has a swarm's keys and its catalogue.
func (d Dir) Operator() string { return d.path("operator") }

// TrafficFile returns the file that counts the bytes that this machine has sent and received.
func (d Dir) TrafficFile() string { return d.path("traffic.json") }

// TrafficFileOf is like TrafficFile, for a tracker or a seed, which may run beside a volunteer's process. It is in the node's
// folder, unless root runs the node in another user's data folder. That user's processes cannot open the node's folder.
func (d Dir) TrafficFileOf(role wire.Role) string {
	inside, outside := d.trafficFilesOf(role)
	if os.Geteuid() == 0 && autostart.OwnerOf(string(d)) != "" {
		return outside
	}
	return inside
}

func (d Dir) trafficFilesOf(role wire.Role) (inside, outside string) {
	return filepath.Join(d.Node(role), "traffic.json"), d.path("traffic-" + role.String() + ".json")
}

// PublishingTrafficFile is like TrafficFile, for the models that are read from web servers in order to be published.
func (d Dir) PublishingTrafficFile() string { return d.path("traffic-publishing.json") }

// OtherTrafficFiles returns all the files that count this machine's traffic, but one.
func (d Dir) OtherTrafficFiles(except string) []string {
	all := []string{d.TrafficFile(), d.PublishingTrafficFile()}
	for _, role := range []wire.Role{wire.Tracker, wire.Seed} {
		inside, outside := d.trafficFilesOf(role)
		all = append(all, inside, outside)
	}
	return slices.DeleteFunc(all, func(path string) bool { return path == except })
}

// LeftFile returns the file whose existence records that the owner has run kestrel leave, and has not donated since.
func (d Dir) LeftFile() string { return d.path("left") }

// ServiceFile returns the file that describes the system service which was installed for this folder.
func (d Dir) ServiceFile() string { return d.path("service.json") }

// HistoryFile returns the file that keeps what the user has typed in conversations.
func (d Dir) HistoryFile() string { return d.path("history") }

// UploadNoticeFile returns the file whose existence records that the user has been told that chatters upload.
func (d Dir) UploadNoticeFile() string { return d.path("told-of-uploads") }

// PackedRelease returns the folder for the copy of this program that a shared swarm's page offers for download.
func (d Dir) PackedRelease() string { return d.path("release") }

// PresetsFile returns the path of the file that has the volunteer's presets.
func (d Dir) PresetsFile() string { return d.path("presets.json") }

func (d Dir) path(name string) string { return filepath.Join(string(d), name) }

// Create makes the data folder if it does not exist.
func (d Dir) Create() error { return os.MkdirAll(string(d), 0o700) }

// Lock takes the data folder for this process, or fails if another process has it.
func (d Dir) Lock() (io.Closer, error) { return node.Lock(string(d)) }
