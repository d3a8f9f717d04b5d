//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// mappedCode matches the path of each file of code in a Linux process's list of mappings.
var mappedCode = regexp.MustCompile(`(?m)^\S+ r-xp [^/\n]*(/.*)$`)

// openSavedContexts returns nil if the model's contexts are not to be saved.
func (m *model) openSavedContexts() *savedContexts {
	driverUnknown := m.gpu != nil && runtime.GOOS != "linux"
	if m.SavedDir == "" || driverUnknown {
		return nil
	}
	return &savedContexts{
		dir: m.SavedDir, limitBytes: m.SavedBytes,
		prefix: fmt.Sprintf("%s%.32s-", ipc.SavedPrefix(manifest.Sum(m.Manifest)), m.identity()),
	}
}

// identity returns a hash of everything but the tokens on which the state of a context depends: the model, the settings,
// the hardware, and the code.
func (m *model) identity() manifest.Hash {
	facts := fmt.Appendln(nil, manifest.Sum(m.Manifest), m.contextTokens, m.batchTokens, m.threads, m.Settings.KeyType, m.Settings.ValueType,
		m.device(), m.deviceName(m.deviceOfType(deviceCPU)), m.systemInfo())
	return manifest.Sum(append(facts, m.describeCode()...))
}

// describeCode returns a description of the files of this program, llama.cpp and, on Linux, every other library that is loaded.
func (m *model) describeCode() (facts []byte) {
	program, _ := os.Executable()
	if runtime.GOOS == "linux" {
		program = "/proc/self/exe"
	}
	paths := []string{program}
	libraries, _ := os.ReadDir(m.Settings.Libraries)
	for _, entry := range libraries {
		paths = append(paths, filepath.Join(m.Settings.Libraries, entry.Name()))
	}
	mappings, _ := os.ReadFile("/proc/self/maps") // Other systems have no such file.
	for _, match := range mappedCode.FindAllSubmatch(mappings, -1) {
		paths = append(paths, string(match[1]))
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if info, err := os.Stat(path); err == nil {
			facts = fmt.Appendln(facts, info.Name(), info.Size(), info.ModTime().UnixNano())
		}
	}
	// llama.cpp and ggml take switches from the environment, and some of them choose other kernels.
	for _, variable := range slices.Sorted(slices.Values(os.Environ())) {
		if strings.HasPrefix(variable, "GGML_") || strings.HasPrefix(variable, "LLAMA_") {
			facts = fmt.Appendln(facts, variable)
		}
	}
	return facts
}
