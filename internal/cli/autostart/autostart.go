// Package autostart has the system start this program at boot: through systemd, launchd or Windows's services.
package autostart

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"github.com/kardianos/service"
)

// ErrNotInstalled means that the system has no service of the given name.
var ErrNotInstalled = errors.New("no service is installed for this data folder")

// Service is a system service that runs this program with the given arguments. It runs as the user who installs it, except
// on Windows, or if it has a User.
type Service struct {
	Name string
	Args []string
	// Writable lists the folders in which a service that root installs through systemd may write.
	Writable []string
	// User is the user as whom systemd runs a service that root installs. If it is empty, that is root. Such a user sees
	// nothing in anybody's home folder, apart from Writable and Readable.
	User     string   `json:",omitempty"`
	Readable []string `json:",omitempty"`
	// StateDir and CacheDir are where that user's service looks for llama.cpp.
	StateDir string `json:",omitempty"`
	CacheDir string `json:",omitempty"`

	// installedUnit is the text that AsInstalled has read, if any.
	installedUnit string
}

// AsInstalled returns a Service whose Install writes the very unit that root's systemd has now. An earlier version may have
// installed that, with another user and other restrictions.
func (s Service) AsInstalled() Service {
	if Confinable() {
		text, _ := os.ReadFile("/etc/systemd/system/" + s.Name + ".service") // Without it, Install makes a new unit.
		s.installedUnit = string(text)
	}
	return s
}

// NameFor returns a service's name, which differs between data folders so that each can have its own.
func NameFor(command, dataDir string) string {
	return fmt.Sprintf("kestrel-%s-%.3x", command, sha256.Sum256([]byte(dataDir)))
}

// systemdUnit replaces the service library's default unit. That one is wanted by a target that a user's own systemd lacks,
// so it would never start.
const systemdUnit = `[Unit]
Description={{Description}}
Wants=network-online.target
After=network-online.target

[Service]
ExecStart={{Path | cmdEscape}}{{range Arguments}} {{. | cmd}}{{end}}
{{if UserName}}User={{UserName}}
{{end}}Restart=on-failure
RestartSec=10
TimeoutStopSec=20
NoNewPrivileges=yes
CONFINEMENT
[Install]
WantedBy=default.target
`

// rootConfinement is what the packaged unit has too, for a service that runs as root. It can still read the folders of
// other users, where the program and imported models may be, but can write only in its own. It cannot ask systemd for more.
// It may open a GPU, but no block device, through which root could write anywhere.
const rootConfinement = `CapabilityBoundingSet=CAP_DAC_OVERRIDE
CapabilityBoundingSet=CAP_NET_BIND_SERVICE
ProtectSystem=strict
ProtectHome=read-only
ProtectKernelTunables=yes
ProtectKernelModules=yes
ProtectControlGroups=yes
DevicePolicy=closed
DeviceAllow=char-* rw
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX AF_NETLINK
RestrictNamespaces=yes
InaccessiblePaths=-/run/dbus -/run/systemd/private
`

// userConfinement is the packaged unit's, for a service that has a User. The homes are empty instead of closed, since the data
// folder may have to be mounted in one. The service may also listen on a low port.
const userConfinement = `CapabilityBoundingSet=CAP_NET_BIND_SERVICE
AmbientCapabilities=CAP_NET_BIND_SERVICE
PrivateTmp=yes
ProtectSystem=strict
ProtectHome=tmpfs
ProtectKernelTunables=yes
ProtectKernelModules=yes
ProtectControlGroups=yes
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX AF_NETLINK
RestrictNamespaces=yes
`

// literalBrace stands for "{" in the template, which has no quoting. The empty condition keeps it apart from a second one.
const literalBrace = `{ {{- if UserName}}{{end}}`

// unit returns the template of the service's systemd unit.
func (s Service) unit(asRoot bool) string {
	if s.installedUnit != "" {
		return strings.ReplaceAll(s.installedUnit, "{", literalBrace)
	}
	var confinement string
	add := func(key, prefix string, values ...string) {
		for _, value := range values {
			confinement += key + `="` + prefix + strings.NewReplacer(`\`, `\\`, `%`, `%%`, `"`, `\"`, `{`, literalBrace).Replace(value) + "\"\n"
		}
	}
	switch {
	case asRoot && s.User != "":
		confinement = userConfinement + gpuGroups()
		add("BindPaths", "", s.Writable...)
		add("BindReadOnlyPaths", "-", s.Readable...) // The dash lets a path be missing.
		if s.StateDir != "" {
			add("Environment", "XDG_STATE_HOME=", s.StateDir)
		}
		if s.CacheDir != "" {
			add("Environment", "XDG_CACHE_HOME=", s.CacheDir)
		}
	case asRoot:
		confinement = rootConfinement
		add("ReadWritePaths", "", s.Writable...)
		// The engine needs a temporary folder. PrivateTmp would hide the models that root has imported from /tmp.
		add("RuntimeDirectory", "", s.Name)
		add("Environment", "TMPDIR=/run/", s.Name)
	}
	if asRoot { // The user's own settings are out of reach, so durable.WriteSecret needs another folder to fall back on.
		add("StateDirectory", "", s.Name)
		confinement += "StateDirectoryMode=0700\n"
		add("Environment", "XDG_CONFIG_HOME=/var/lib/", s.Name)
	}
	return strings.Replace(systemdUnit, "CONFINEMENT", confinement, 1)
}

// escapeForSystemd keeps systemd from expanding anything in the arguments of a command. The template quotes them.
func escapeForSystemd(args []string) (escaped []string) {
	for _, arg := range args {
		escaped = append(escaped, strings.NewReplacer(`\`, `\\`, `%`, `%%`, `$`, `$$`).Replace(arg))
	}
	return escaped
}

func usesSystemd() bool { return strings.Contains(service.Platform(), "systemd") }

func perUser() bool { return runtime.GOOS != "windows" && os.Geteuid() != 0 }

func (s Service) open(program service.Interface) (service.Service, error) {
	var user string
	if os.Geteuid() == 0 {
		user = cmp.Or(s.User, "root") // Without a user name, the service would have no $HOME, and so would not find llama.cpp.
	}
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if usesSystemd() {
		s.Args = escapeForSystemd(s.Args)
		path = strings.NewReplacer(`\`, `\\`, `%`, `%%`).Replace(path)
	}
	return service.New(program, &service.Config{
		Name: s.Name, DisplayName: "Kestrel Commons (" + s.Name + ")", Description: "Kestrel Commons", Arguments: s.Args,
		UserName: user, Executable: path,
		Option: service.KeyValue{
			"UserService":   perUser(),
			"SystemdScript": s.unit(user != ""),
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
	case !usesSystemd():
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

// Installed reports whether the system has the service.
func (s Service) Installed() bool {
	system, err := s.open(nil)
	return err == nil && isInstalled(system)
}

// Running reports whether the service's process is running now.
func (s Service) Running() bool {
	if usesSystemd() {
		// The service library counts a unit that has failed, and waits to be restarted, as running.
		args := []string{"is-active", s.Name + ".service"}
		if perUser() {
			args = slices.Insert(args, 1, "--user")
		}
		state, _ := exec.Command("systemctl", args...).Output() // It fails for any state but this one.
		return strings.TrimSpace(string(state)) == "active"
	}
	system, err := s.open(nil)
	if err != nil {
		return false
	}
	status, _ := system.Status() // The status is unknown after an error.
	return status == service.StatusRunning
}

// Uninstall stops the service and removes it, or returns ErrNotInstalled.
func (s Service) Uninstall() error {
	system, err := s.open(nil)
	if err != nil || !isInstalled(system) { // With no service manager on this system, no service can be installed.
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
