// Package autostart has the system start this program at boot: through systemd, launchd or Windows's services.
package autostart

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"github.com/kardianos/service"
)

// ErrNotInstalled means that the system has no service of the given name.
var ErrNotInstalled = errors.New("no service is installed for this data folder")

// Service is a system service that runs this program with the given arguments. It runs as the user who installs it, except
// on Windows.
type Service struct {
	Name string
	Args []string
}

// NameFor returns a service's name, which differs between data folders so that each can have its own.
func NameFor(command, dataDir string) string {
	return fmt.Sprintf("kestrel-%s-%.3x", command, sha256.Sum256([]byte(dataDir)))
}

// systemdUnit replaces the service library's default unit. That one is wanted by a target that a user's own systemd lacks,
// so it would never start.
const systemdUnit = `[Unit]
Description={{Description}}

[Service]
ExecStart={{Path | cmdEscape}}{{range Arguments}} {{. | cmd}}{{end}}
{{if UserName}}User={{UserName}}
{{end}}Restart=on-failure
RestartSec=10
TimeoutStopSec=20
NoNewPrivileges=yes

[Install]
WantedBy=default.target
`

func perUser() bool { return runtime.GOOS != "windows" && os.Geteuid() != 0 }

func (s Service) open(program service.Interface) (service.Service, error) {
	var user string
	if os.Geteuid() == 0 {
		user = "root" // Without a user name, the service would have no $HOME, and so would not find llama.cpp.
	}
	return service.New(program, &service.Config{
		Name: s.Name, DisplayName: "Kestrel Commons (" + s.Name + ")", Description: "Kestrel Commons", Arguments: s.Args,
		UserName: user,
		Option: service.KeyValue{
			"UserService":   perUser(),
			"SystemdScript": systemdUnit,
			"RunAtLoad":     true,      // RunAtLoad tells macOS's launchd to start the service at once.
			"OnFailure":     "restart", // OnFailure tells Windows to restart the service if it fails.
		},
	})
}

// Install registers the service and starts it. It returns a caveat for the user if the service will not start at boot.
func (s Service) Install() (caveat string, _ error) {
	system, err := s.open(nil)
	if err != nil {
		return "", err
	}
	if err := system.Install(); err != nil {
		return "", err
	}
	if err := system.Start(); err != nil {
		return "", errors.Join(err, system.Uninstall())
	}
	switch {
	case !perUser():
	case !strings.Contains(system.Platform(), "systemd"):
		caveat = "The service starts when you log in, and not at boot."
	case exec.Command("loginctl", "enable-linger").Run() != nil:
		caveat = "The service runs only while you are logged in. To have it start at boot, run `sudo loginctl enable-linger $USER`."
	}
	return caveat, nil
}

// Stop stops the service, and returns a function that starts it again. It returns ErrNotInstalled if there is no such service.
func (s Service) Stop() (restart func() error, _ error) {
	system, err := s.open(nil)
	if err != nil || !isInstalled(system) {
		return nil, ErrNotInstalled
	}
	_ = system.Stop() // Stop fails if the service is not running, which is fine.
	return system.Start, nil
}

// Uninstall stops the service and removes it, or returns ErrNotInstalled.
func (s Service) Uninstall() error {
	system, err := s.open(nil)
	if err != nil {
		return ErrNotInstalled // With no service manager on this system, no service can be installed.
	}
	if !isInstalled(system) {
		return ErrNotInstalled
	}
	_ = system.Stop() // Stop fails if the service is not running, which is fine.
	return system.Uninstall()
}

// isInstalled reports whether the system has the service. A unit in a failed state counts as installed. Any other error
// counts as not installed, since it usually means that no service manager is running.
func isInstalled(system service.Service) bool {
	_, err := system.Status()
	return err == nil || strings.Contains(err.Error(), "failed state")
}
