// Package demo runs a whole swarm on this machine, each node a process of the kestrel program.
package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// Donors is the number of donors in the demo's swarm.
	Donors = 6
	// copies is how many whole copies of the model fit on the donors' disks together. That leaves room for three after any
	// two donors have died.
	copies = 5

	// modelFolder is the subfolder for a generated model, which therefore cannot overwrite a file of the user's.
	modelFolder = "model"

	anyPort = "127.0.0.1:0"
)

// Config says where a demo keeps its files, and which model it publishes.
type Config struct {
	// Program is the path of the kestrel executable.
	Program string
	// Dir is the folder for every node's data and log.
	Dir string
	// File is the GGUF file to publish. If it is empty, a synthetic model is generated.
	File string
	// IsSetting reports whether an environment entry (NAME=value) is a Kestrel setting. The demo's nodes do not inherit
	// those.
	IsSetting func(entry string) bool
	// Step is called with a description of each slow step, before that step begins.
	Step func(string)
}

// Swarm is a running demo. Its nodes are not restarted if they die.
type Swarm struct {
	Invite string `json:"invite"`
	Model  string `json:"model"`
	File   string `json:"file"`
	// API is the URL of the chatter's OpenAI-compatible API.
	API   string `json:"api"`
	Nodes []Node `json:"nodes"`

	cfg  Config
	lock io.Closer
	// tether and tetherEnd are the two ends of a pipe that is every node's standard input. The nodes exit when it closes.
	tether    *os.File
	tetherEnd *os.File
	processes []*os.Process
	exits     sync.WaitGroup
}

// Node is one process of a Swarm.
type Node struct {
	Role string `json:"role"`
	PID  int    `json:"pid"`
	Data string `json:"data"`
	URL  string `json:"url"`
}

// BundledModel returns the trained model that a release has beside its program, or "" if the program is not a release's.
func BundledModel(program string) string {
	program, _ = filepath.EvalSymlinks(program)
	dir := filepath.Dir(program)
	// Only a release has a folder named engine beside the program. A source tree has the trained model too, but no
	// llama.cpp to run it.
	_, err := os.Stat(filepath.Join(dir, "engine"))
	// Look for the model where a release archive puts it, and then where a Linux package does.
	for _, models := range []string{"models", "../../share/kestrel/models"} {
		path := filepath.Join(dir, models, "fledgling.gguf")
		if _, missing := os.Stat(path); err == nil && missing == nil {
			return path
		}
	}
	return ""
}

// Start publishes a model and starts a tracker, a seed, the donors and a chatter.
// It returns once the chatter lists the model, which donors may still be copying.
func Start(ctx context.Context, cfg Config) (_ *Swarm, err error) {
	cfg.Dir, err = filepath.Abs(cfg.Dir)
	if err != nil {
		return nil, err
	}
	s := &Swarm{cfg: cfg, File: filepath.Join(cfg.Dir, modelFolder, "synth.gguf")}
	if cfg.File != "" {
		s.File, err = filepath.Abs(cfg.File)
		if err != nil {
			return nil, err
		}
		model, err := gguf.OpenModel(s.File)
		if err != nil {
			return nil, err
		}
		model.Close()
	}
	s.lock, err = node.Lock(cfg.Dir)
	if err != nil {
		return nil, err
	}
	if err := s.start(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Swarm) start(ctx context.Context) (err error) {
	// Each demo makes a new model and new keys, so it deletes what an earlier demo left.
	for _, name := range nodeNames() {
		if err := s.forget(name); err != nil {
			return err
		}
	}
	if s.cfg.File == "" {
		if err := s.generate(); err != nil {
			return err
		}
	}
	s.cfg.Step("Cutting the model into slices, and signing them")
	addr, err := loopback.FreeAddr()
	if err != nil {
		return err
	}
	model, err := s.publish(ctx, addr)
	if err != nil {
		return err
	}

	s.cfg.Step(fmt.Sprintf("Starting a tracker, a seed, %d donors and a chatter", Donors))
	s.tether, s.tetherEnd, err = os.Pipe()
	if err != nil {
		return err
	}
	if err := s.spawn(ctx, wire.Tracker, "tracker", "tracker", "--listen", addr, "--new-swarm", "--unpaced"); err != nil {
		return err
	}
	if err := s.spawn(ctx, wire.Seed, "seed", "seed", "--listen", "127.0.0.1:"); err != nil {
		return err
	}
	volunteer := []string{"--listen", anyPort, "--headroom", "0"}
	disk := strconv.FormatInt(donorBytes(model), 10)
	for i := range Donors {
		if err := s.spawn(ctx, wire.Donor, donorName(i), slices.Concat([]string{"donate", "--disk", disk}, volunteer)...); err != nil {
			return err
		}
	}
	if err := s.spawn(ctx, wire.Chatter, "chatter", append([]string{"serve"}, volunteer...)...); err != nil {
		return err
	}
	s.API = s.Chatter().URL + "/v1"
	return s.awaitModel(ctx)
}

func (s *Swarm) generate() error {
	s.cfg.Step("Generating a synthetic model")
	if err := s.forget(modelFolder); err != nil {
		return err
	}
	if err := s.claim(modelFolder); err != nil {
		return err
	}
	return synth.Generate(s.File, synth.DefaultSpec())
}

// publish runs kestrel init and kestrel publish in the seed's data folder, as an operator would.
func (s *Swarm) publish(ctx context.Context, trackerAddr string) (model catalog.Model, err error) {
	var made struct{ Invite string }
	if err := s.do(ctx, &made, "seed", "init", trackerAddr); err != nil {
		return model, err
	}
	// The demo's donors are its own.
	folder, err := publish.Open(datadir.Dir(s.dir("seed")).Operator())
	if err != nil {
		return model, err
	}
	if err := folder.TrustEveryone(true); err != nil {
		return model, err
	}
	// The demo publishes without a usage profile, because making one for a large model can take minutes.
	if err := s.do(ctx, &model, "seed", "publish", "--no-profile", s.File); err != nil {
		return model, err
	}
	s.Invite = made.Invite
	s.Model = model.Name
	// Init puts the tracker's key in the operator's data folder. The demo moves it, so that every node has a data folder of
	// its own.
	role := wire.Tracker.String()
	if err := s.claim("tracker"); err != nil {
		return model, err
	}
	return model, os.Rename(filepath.Join(s.dir("seed"), role), filepath.Join(s.dir("tracker"), role))
}

// donorBytes returns the disk that each donor gives: its share of the copies, plus two slices because slices do not divide
// evenly.
func donorBytes(m catalog.Model) int64 { return m.Bytes*copies/Donors + 2*m.Bytes/int64(m.Slices) }

func donorName(i int) string { return fmt.Sprint("donor-", i+1) }

func nodeNames() []string {
	names := []string{"tracker", "seed", "chatter"}
	for i := range Donors {
		names = append(names, donorName(i))
	}
	return names
}

// Tracker returns the tracker's process.
func (s *Swarm) Tracker() Node { return s.Nodes[0] }

// Chatter returns the chatter's process.
func (s *Swarm) Chatter() Node { return s.Nodes[len(s.Nodes)-1] }

// Close kills every node, and waits until they have exited. Killing is quicker than a clean stop, and a swarm must survive
// it anyway.
func (s *Swarm) Close() {
	for _, p := range s.processes {
		_ = p.Kill() // Kill fails if the process has already died, which is fine.
	}
	s.exits.Wait()
	for _, name := range append(nodeNames(), modelFolder) {
		listLeftovers(s.dir(name))
	}
	s.tether.Close()
	s.tetherEnd.Close()
	s.lock.Close()
}
